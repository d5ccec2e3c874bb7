// Polls the API and renders the page. The URL's fragment names the selected slice.

import { createElement, updateChildren } from "./elements.js";
import { renderGraph } from "./graph.js";
import { renderSites } from "./sites.js";
import * as tables from "./tables.js";

const REFRESH_INTERVAL_MS = 1500;
const HISTORY_LENGTH = 100;

const filter = /** @type {HTMLInputElement} */ (document.getElementById("filter"));

/** The latest replies. A failed request leaves the previous one and adds to `errors`. */
const state = {
  /** @type {ClusterStatus | undefined} */ status: undefined,
  /** @type {SwitchView[]} */ switches: [],
  /** @type {SliceView[]} */ slices: [],
  /** @type {SliceView | undefined} */ slice: undefined,
  /** @type {OperationView[]} */ operations: [],
  /** @type {MoveView[]} */ moves: [],
  /** @type {Map<string, string>} */ errors: new Map(),
};

/** @param {string} subject @param {string} path @param {(reply: any) => void} store */
async function loadReply(subject, path, store) {
  try {
    const response = await fetch(`v1/${path}`);
    const reply = await response.json();
    if (!response.ok) {
      throw new Error(reply.error);
    }
    store(reply);
    state.errors.delete(subject);
  } catch (error) {
    state.errors.set(subject, `Cannot refresh ${subject}: ${/** @type {Error} */ (error).message}`);
  }
}

function getSelectedName() {
  const names = state.slices.map((slice) => slice.name);
  return names.find((name) => `#${encodeURIComponent(name)}` === location.hash) ?? names[0];
}

async function loadSelectedSlice() {
  const name = getSelectedName();
  if (name !== undefined) {
    await loadReply("the slice", `slices/${encodeURIComponent(name)}?stale=true`, (reply) => {
      state.slice = name === getSelectedName() ? reply : state.slice;
    });
  }
}

/** @param {string} id @param {Node[]} children */
function updateSection(id, children) {
  updateChildren(/** @type {Element} */ (document.getElementById(id)), children);
}

function renderPage() {
  const text = filter.value.trim().toLowerCase();
  /** @param {string[]} names */
  const matchesFilter = (...names) => names.some((name) => name.toLowerCase().includes(text));
  const slice = state.slice?.name === getSelectedName() ? state.slice : undefined;
  updateSection("summary", state.status ? tables.renderSummary(state.status) : []);
  updateSection("problems", [...state.errors.values(), ...(state.status?.problems ?? [])]
    .map((problem) => createElement("li", {}, problem)));
  updateSection("slices", [
    tables.renderSlices(state.slices.filter((view) => matchesFilter(view.name)), getSelectedName())]);
  updateSection("slice", slice === undefined ? [] : [
    createElement("p", { class: "description" },
      createElement("b", {}, slice.name), " ", slice.spec?.description ?? ""),
    createElement("div", { class: "graph" }, renderGraph(slice, state.switches)),
    createElement("div", { class: "scroll" }, tables.renderReplicas(slice.vswitches))]);
  updateSection("sites", renderSites(
    state.switches.filter((view) => matchesFilter(view.name, view.site, view.machine)),
    slice?.vswitches ?? []));
  updateSection("operations", [tables.renderOperations(state.operations)]);
  updateSection("moves", [tables.renderMoves(state.moves)]);
}

// Stale reads keep the page working on a controller that has no quorum; the status says so.
async function refreshPage() {
  if (!document.hidden) {
    const history = `stale=true&limit=${HISTORY_LENGTH}`;
    await Promise.all([
      loadReply("the status", "status", (reply) => { state.status = reply; }),
      loadReply("switches", "switches?stale=true", (reply) => { state.switches = reply.switches; }),
      loadReply("slices", "slices?stale=true", (reply) => { state.slices = reply.slices; })
        .then(loadSelectedSlice),
      loadReply("operations", `operations?${history}`, (reply) => {
        state.operations = reply.operations.reverse();
      }),
      loadReply("moves", `moves?${history}`, (reply) => { state.moves = reply.moves.reverse(); }),
    ]);
    renderPage();
  }
  setTimeout(refreshPage, REFRESH_INTERVAL_MS);
}

filter.addEventListener("input", renderPage);
addEventListener("hashchange", () => loadSelectedSlice().then(renderPage));
refreshPage();
