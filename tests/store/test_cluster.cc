#include "store/test_cluster.h"

#include <fmt/format.h>

#include <algorithm>
#include <csignal>
#include <fstream>
#include <numeric>
#include <thread>

#include "store/blocking_calls.h"

namespace zinnia::kv {
namespace {

namespace fs = std::filesystem;

constexpr Duration kWaitTimeout = 120s;

template <typename T>
T get_value(absl::StatusOr<T> result) {
  if (!result.ok()) {
    throw std::runtime_error(result.status().ToString());
  }
  return *std::move(result);
}

std::string read_file(const fs::path& path) {
  std::ostringstream contents;
  contents << std::ifstream(path).rdbuf();
  return contents.str();
}

fs::path get_saved_directory(const SupervisorOptions& options) {
  return options.data_directory.string() + ".saved";
}

}  // namespace

ClusterTest::~ClusterTest() {
  crash_members(list_indexes());
  for (const Member& member : members) {
    if (HasFailure()) {
      const std::string log = read_file(member.options.data_directory / "store/etcd.log");
      fmt::print("etcd log of {}:\n{}\n", member.options.name,
                 log.substr(log.size() - std::min<size_t>(log.size(), 3000)));
    }
  }
}

HostPort ClusterTest::reserve_address() {
  // A bound socket that does not listen keeps the kernel from assigning its port, while a server
  // with SO_REUSEADDR can still bind it.
  Stream::Socket& socket = reservations_.emplace_back(io_context, boost::asio::ip::tcp::v4());
  socket.bind({boost::asio::ip::address_v4::loopback(), 0});
  socket.set_option(Stream::Socket::reuse_address(true));
  return {"127.0.0.1", socket.local_endpoint().port()};
}

void ClusterTest::configure_members(size_t member_count, bool is_external) {
  temporary_directory_ = get_value(lab::TemporaryDirectory::create_directory());
  directory = temporary_directory_->get_path();
  std::vector<ClusterMember> cluster;
  cluster.reserve(member_count);
  for (size_t index = 0; index < member_count; ++index) {
    cluster.push_back({fmt::format("c{}", index), reserve_address(), reserve_address()});
  }
  for (const ClusterMember& member : cluster) {
    const HostPort address = reserve_address();
    members.push_back({{member.name, directory / member.name, cluster, address},
                       create_etcd_store(io_context, {{address}, is_external})});
  }
}

std::vector<size_t> ClusterTest::list_indexes() const {
  std::vector<size_t> indexes(members.size());
  std::iota(indexes.begin(), indexes.end(), 0);
  return indexes;
}

void ClusterTest::start_members(const std::vector<size_t>& indexes) {
  for (const size_t index : indexes) {
    members[index].supervisor = get_value(start_supervisor(members[index].options));
  }
}

void ClusterTest::start_cluster(size_t member_count) {
  configure_members(member_count);
  start_members(list_indexes());
  wait_for_voters(list_indexes());
}

void ClusterTest::start_plain_members(const std::vector<size_t>& indexes) {
  std::vector<std::string> peers;
  for (const ClusterMember& member : members[0].options.cluster) {
    peers.push_back(member.name + "=" + format_url(member.peer_address));
  }
  for (const size_t index : indexes) {
    const SupervisorOptions& options = members[index].options;
    const HostPort& peer_address = options.cluster[index].peer_address;
    fs::create_directories(options.data_directory / "store");
    members[index].plain_etcd = get_value(
        EtcdProcess::start_process({options.name,
                                    options.data_directory / "plain",
                                    options.data_directory / "store/etcd.log",
                                    options.client_listen,
                                    peer_address,
                                    peer_address,
                                    {fmt::format("--initial-cluster={}", fmt::join(peers, ","))}}));
  }
}

void ClusterTest::signal_etcd(size_t index, int signal_number) {
  // Only children of this process are candidates.
  const std::string argument = "--data-dir=" + members[index].options.data_directory.string() + "/";
  for (const fs::directory_entry& task : fs::directory_iterator("/proc/self/task")) {
    std::istringstream children(read_file(task.path() / "children"));
    for (pid_t child = 0; children >> child;) {
      if (read_file(fmt::format("/proc/{}/cmdline", child)).find(argument) != std::string::npos) {
        kill(child, signal_number);
      }
    }
  }
}

void ClusterTest::crash_members(const std::vector<size_t>& indexes) {
  // A paused etcd ignores the supervisor's SIGTERM and is not restarted in the meantime.
  for (const size_t index : indexes) {
    signal_etcd(index, SIGSTOP);
  }
  std::vector<std::jthread> threads;
  for (const size_t index : indexes) {
    members[index].plain_etcd.reset();
    threads.emplace_back([this, index] { members[index].supervisor.reset(); });
  }
}

void ClusterTest::erase_disk(size_t index) {
  fs::remove_all(members[index].options.data_directory);
}

void ClusterTest::save_disk(size_t index) {
  const SupervisorOptions& options = members[index].options;
  fs::copy(options.data_directory, get_saved_directory(options), fs::copy_options::recursive);
}

void ClusterTest::restore_disk(size_t index) {
  erase_disk(index);
  fs::rename(get_saved_directory(members[index].options), members[index].options.data_directory);
}

void ClusterTest::wait_until(const std::string& description,
                             const std::function<bool()>& condition) {
  const auto deadline = std::chrono::steady_clock::now() + kWaitTimeout;
  while (!condition()) {
    if (std::chrono::steady_clock::now() > deadline) {
      throw std::runtime_error("timeout while waiting for " + description);
    }
    io_context.run_for(10ms);
  }
}

void ClusterTest::wait_for_quorum(size_t index) {
  wait_until("a quorum", [&] { return check_quorum(index).ok(); });
}

void ClusterTest::wait_for_voters(const std::vector<size_t>& indexes) {
  wait_until("voters with a quorum", [&] {
    return std::ranges::all_of(indexes, [&](size_t index) {
      return members[index].supervisor->get_status().is_voter && check_quorum(index).ok();
    });
  });
}

std::string ClusterTest::wait_for_description(size_t index, const std::string& substring) {
  std::string description;
  wait_until("a description with " + substring, [&] {
    description = members[index].supervisor->get_status().description;
    return description.find(substring) != std::string::npos;
  });
  return description;
}

absl::StatusOr<Revision> ClusterTest::check_quorum(size_t index) {
  return await_result<Revision>(
      io_context, [&](auto callback) { members[index].store->check_quorum(callback); });
}

absl::StatusOr<MemberStatus> ClusterTest::get_member_status(size_t index) {
  return await_result<MemberStatus>(
      io_context, [&](auto callback) { members[index].store->get_member_status(callback); });
}

TransactionResult ClusterTest::commit_transaction(size_t index, const Transaction& transaction) {
  return get_value(await_result<TransactionResult>(io_context, [&](auto callback) {
    members[index].store->commit_transaction(transaction, callback);
  }));
}

Snapshot ClusterTest::read_snapshot(size_t index, const std::string& prefix) {
  absl::StatusOr<Snapshot> snapshot;
  wait_until("a read", [&] {
    snapshot = await_result<Snapshot>(
        io_context, [&](auto callback) { members[index].store->read_prefix(prefix, callback); });
    return snapshot.ok();
  });
  return *snapshot;
}

Contents ClusterTest::read_contents(size_t index) { return get_contents(read_snapshot(index)); }

Revision ClusterTest::write_value(size_t index, const std::string& key, const std::string& value) {
  TransactionResult result;
  wait_until("a write", [&] {
    result = commit_transaction(index, {read_snapshot(index, key).generation, {}, {{key, value}}});
    return result.outcome == Outcome::kSuccess;
  });
  return result.revision;
}

Json ClusterTest::call_etcd(size_t index, std::string_view path, const Json& body) {
  return call_etcd(members[index].options.client_listen, path, body);
}

Json ClusterTest::call_etcd(const HostPort& address, std::string_view path, const Json& body) {
  HttpClient client(io_context, address);
  absl::StatusOr<Json> response;
  wait_until(std::string(path), [&] {
    response = await_response(io_context, client, path, body, 10s);
    return response.ok();
  });
  return *response;
}

Contents get_contents(const Snapshot& snapshot) {
  Contents contents;
  for (const Entry& entry : snapshot.entries) {
    contents[entry.key] = entry.value;
  }
  return contents;
}

}  // namespace zinnia::kv
