"""The Debian package and `cmake --install` give programs that work outside the checkout."""

import configparser
import os
import pathlib
import re
import subprocess

import pytest

BUILD_DIRECTORY = pathlib.Path(os.environ["ZINNIA_BINARY_DIRECTORY"]).parent


def run_program(*arguments, **options):
    result = subprocess.run(arguments, text=True, capture_output=True, check=False, **options)
    assert result.returncode == 0, result.stdout + result.stderr
    return result.stdout


@pytest.fixture(scope="module", name="package")
def build_package(tmp_path_factory):
    directory = tmp_path_factory.mktemp("package")
    run_program("cpack", "--config", BUILD_DIRECTORY / "CPackConfig.cmake", "-B", directory)
    return next(directory.glob("zinnia_*.deb"))


@pytest.fixture(scope="module", name="prefix")
def extract_package(package):
    run_program("dpkg-deb", "--extract", package, package.parent / "root")
    return package.parent / "root/usr"


def list_files(directory):
    return {path.relative_to(directory) for path in directory.rglob("*") if path.is_file()}


def test_package_runs_the_demo_and_plots_it(prefix, tmp_path):
    scenario = prefix / "share/zinnia/scenarios/demo.yaml"
    output = run_program(prefix / "bin/zinnia-lab", "run", scenario, "--html", "report.html",
                         cwd=tmp_path)
    assert re.search(r"PASS: .* 3 committed moves", output)
    page = (tmp_path / "report.html").read_text()
    assert "PASS: " in page
    curves = re.findall(r'points="(.*?)"', page)
    assert len(curves) == 3 and all(len(points.split()) > 20 for points in curves)


def test_package_compiles_and_runs_a_tenants_program(prefix, tmp_path):
    run_program(prefix / "bin/zinnia", "validate", "-f", prefix / "share/zinnia/examples/programs",
                cwd=tmp_path)
    assert "PASS: " in run_program(prefix / "bin/zinnia-lab", "run",
                                   prefix / "share/zinnia/scenarios/ci/program-isolation.yaml",
                                   cwd=tmp_path)


def test_package_declares_its_dependencies(package):
    dependencies = run_program("dpkg-deb", "--field", package, "Depends")
    assert all(name in dependencies for name in ("etcd-server", "libipsec-mb1", "libprotobuf"))


def test_every_link_of_the_installed_manual_has_its_target(prefix):
    """OPS-1645."""
    directory = prefix / "share/doc/zinnia"
    links = [(page, target) for page in [directory / "README.md", *directory.glob("docs/**/*.md")]
             for target in re.findall(r"\]\(([^)#:]+)[)#]", page.read_text())]
    assert len(links) > 100
    assert [link for link in links if not (link[0].parent / link[1]).exists()] == []


def test_cmake_installs_the_same_files(prefix, tmp_path):
    run_program("cmake", "--install", BUILD_DIRECTORY, "--prefix", tmp_path)
    assert list_files(tmp_path) == list_files(prefix)
    assert run_program(tmp_path / "bin/zinnia", "--version").startswith("zinnia ")


@pytest.mark.parametrize(("unit", "config"), [("zinnia-controller.service", "controller.env"),
                                              ("zinnia-switch@.service", "switch.env")])
def test_units_and_example_configuration_use_known_options(prefix, unit, config):
    command = re.search("ExecStart=(.*)", (prefix / "lib/systemd/system" / unit).read_text())[1]
    options = re.search("OPTIONS=(.*)", (prefix / "share/zinnia/config" / config).read_text())[1]
    usage = run_program(prefix / "bin" / command.split()[0], "--help")
    used = set(re.findall(r"--[a-z-]+", f"{command} {options}"))
    assert used <= set(re.findall(r"--[a-z-]+", usage))
    assert set(re.findall(r"(--[a-z-]+) \S+ REQUIRED", usage)) <= used


@pytest.mark.parametrize("name", ["zinnia-controller.service", "zinnia-switch@.service"])
def test_units_restart_without_limit(prefix, name):
    unit = configparser.ConfigParser(interpolation=None)
    unit.read(prefix / "lib/systemd/system" / name)
    assert unit["Unit"]["StartLimitIntervalSec"] == "0"
    assert unit["Service"]["Restart"] == "always"


@pytest.mark.parametrize(("line", "expected"), [("zinnia dr", "drain"),
                                                ("zinnia -o json get sw", "switches"),
                                                ("zinnia move acme --dry", "--dry-run")])
def test_bash_completion(prefix, line, expected):
    script = """source "$1"; read -ra COMP_WORDS <<<"$2"; COMP_CWORD=$((${#COMP_WORDS[@]} - 1))
                _zinnia zinnia "${COMP_WORDS[-1]}" "${COMP_WORDS[-2]}"; echo "${COMPREPLY[@]}" """
    path = prefix / "share/bash-completion/completions/zinnia"
    assert run_program("bash", "-c", script, "bash", path, line).split() == [expected]
