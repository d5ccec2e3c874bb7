// Polls the API and renders the page. The URL's fragment names the selected slice.

import { createElement, createTime, updateChildren } from "./elements.js";
import { createPredicates, listShards } from "./filter.js";
import { renderGraph } from "./graph.js";
import { renderRanking, renderSites } from "./sites.js";
import * as tables from "./tables.js";

const REFRESH_INTERVAL_MS = 1500;
const HISTORY_LENGTH = 100;
const EVENT_PAGE_SIZE = 1000;
// Exceeds the time in which a controller without a quorum answers the status request.
const REQUEST_TIMEOUT_MS = 4000;
const FINAL_STATES = /^STATE_(SUCCEEDED|FAILED|CANCELLED|COMMITTED|ABORTED)$/;

const filter = /** @type {HTMLInputElement} */ (document.getElementById("filter"));

/** The latest replies. A failed request leaves the previous one and adds to `errors`. */
const state = {
  /** @type {ClusterStatus | undefined} */ status: undefined,
  /** @type {ClusterStatus | undefined} The last status whose counts were known. */ summary: undefined,
  /** @type {SwitchView[]} */ switches: [],
  /** @type {SliceView[]} */ slices: [],
  /** @type {SliceView | undefined} */ slice: undefined,
  /** @type {OperationView[]} */ operations: [],
  /** @type {MoveView[]} */ moves: [],
  /** @type {ClusterEvent[]} */ events: [],
  /** @type {Map<string, string>} */ errors: new Map(),
  eventCursor: "0-0",
  /** Unix time of the last refresh without an error. */
  refreshedAtS: 0,
  /** @type {Set<string>} The subjects that have had a reply. */ loadedSubjects: new Set(),
  /** @type {Record<string, string>} By section. */ sortColumns: { slices: "Health", switches: "Load" },
  /** @type {number | undefined} Undefined during a refresh. */ refreshTimer: undefined,
  visibilityChangeCount: 0,
};

/** @param {string} subject @param {string} path @param {(reply: any) => void} store */
async function loadReply(subject, path, store) {
  const controller = new AbortController();
  const timer = setTimeout(
    () => controller.abort(new Error(`the controller did not answer within ${REQUEST_TIMEOUT_MS / 1000} s`)),
    REQUEST_TIMEOUT_MS);
  try {
    const response = await fetch(`v1/${path}`, { signal: controller.signal });
    const reply = await response.json();
    if (!response.ok) {
      throw new Error(reply.error);
    }
    store(reply);
    state.loadedSubjects.add(subject);
    state.errors.delete(subject);
  } catch (error) {
    state.errors.set(subject, /** @type {Error} */ (error).message);
  }
  clearTimeout(timer);
}

// A valid name has no character that a URL encodes.
function getSelectedName() {
  const name = location.hash.slice(1) || state.slices[0]?.name;
  if (filter.value.trim() === "") {
    return name;
  }
  // The placement follows a filter that hides the selected slice.
  const matches = state.slices.filter(createPredicates(filter.value, state.switches, state.slices).matchesSlice);
  return matches.some((slice) => slice.name === name) ? name : matches[0]?.name ?? name;
}

function isSelectedSliceListed() {
  const name = getSelectedName();
  return state.slices.some((slice) => slice.name === name);
}

async function loadSelectedSlice() {
  const name = getSelectedName();
  if (!isSelectedSliceListed() || state.errors.has("slices")) {
    state.errors.delete("the slice");
    return;
  }
  await loadReply("the slice", `slices/${encodeURIComponent(name)}?stale=true`, (reply) => {
    state.slice = name === getSelectedName() ? reply : state.slice;
  });
}

/**
 * Moves, splits, merges and operations have tables of their own.
 * @param {{events: ClusterEvent[], next_cursor: string, incomplete: boolean, gap_indexes: number[]}} reply
 */
function storeEvents(reply) {
  const gap = { time_s: 0, type: "", message: "Events may be missing here: this controller does not hold them." };
  const events = reply.events
    .flatMap((event, index) => reply.gap_indexes.includes(index) ? [event, gap] : [event])
    .filter((event) => !/^(Move|Split|Merge|Operation)/.test(event.type));
  if (reply.incomplete) {
    events.unshift(gap);
  }
  state.events = [...events.reverse(), ...state.events].slice(0, HISTORY_LENGTH);
  state.eventCursor = reply.next_cursor;
}

// Most events are those of moves, so the newest page alone may have none to show.
async function loadEvents() {
  let isPageFull;
  do {
    isPageFull = false;
    await loadReply("events", `events?stale=true&limit=${EVENT_PAGE_SIZE}&cursor=${state.eventCursor}`, (reply) => {
      storeEvents(reply);
      isPageFull = reply.events.length >= EVENT_PAGE_SIZE;
    });
  } while (isPageFull);
}

function recordRefreshTime() {
  if (state.errors.size === 0) {
    state.refreshedAtS = Date.now() / 1000;
  }
}

function renderBanner() {
  if (state.errors.size > 0) {
    const age = state.refreshedAtS > 0 ? [" The last update was at ", createTime(state.refreshedAtS), "."] : [];
    return [createElement("p", {},
      `This page is out of date: ${[...new Set(state.errors.values())].join("; ")}.`, ...age)];
  }
  if (state.status?.quorum && state.status.has_partial_view) {
    return [createElement("p", {}, `Controller ${state.status.controller} reaches fewer switches than another ` +
      "controller, so this page may show failures that are not real. Open another controller's page.")];
  }
  return state.status?.quorum === false ? [createElement("p", {},
    `Controller ${state.status.controller} has no quorum: it refuses changes, and this page may be out of date.`,
  )] : [];
}

function renderProblems() {
  const problems = state.status?.problems ?? [];
  return problems.length === 0 ? [] : [
    createElement("h2", {}, "Problems"),
    createElement("ul", {}, ...problems.map((problem) => createElement("li", {}, problem)))];
}

/** @param {SliceView | undefined} slice */
function renderPlacement(slice) {
  if (slice === undefined) {
    return location.hash.length > 1 && state.refreshedAtS > 0 && !isSelectedSliceListed()
      ? [createElement("p", { class: "description unavailable" }, `No slice is named "${getSelectedName()}".`)]
      : [];
  }
  return [
    createElement("p", { class: "description" },
      createElement("b", {}, slice.name), " ", slice.spec?.description ?? ""),
    createElement("div", { class: "graph" }, renderGraph(slice, state.switches)),
    ...slice.attachments.filter((view) => view.detail !== "").map((view) =>
      createElement("p", { class: "description unavailable" }, `Attachment ${view.name}: ${view.detail}`)),
    createElement("div", { class: "scroll" }, tables.renderReplicas(slice.vswitches))];
}

/** @param {string} id @param {Node[]} children */
function updateSection(id, children) {
  updateChildren(/** @type {Element} */ (document.getElementById(id)), children);
}

/** @param {string} id Also the subject of the section's request. @param {Node[]} nodes */
function updateTable(id, ...nodes) {
  updateSection(id, state.loadedSubjects.has(id) ? nodes : [createElement("p", { class: "muted" }, "Unknown")]);
}

/** @param {"events" | "operations" | "moves"} id @param {Node} table */
function updateHistory(id, table) {
  const notes = filter.value.trim() !== "" && state[id].length >= HISTORY_LENGTH
    ? [createElement("p", { class: "muted" }, `Among the latest ${HISTORY_LENGTH} ${id}:`)] : [];
  updateTable(id, ...notes, table);
}

function renderPage() {
  const predicates = createPredicates(filter.value, state.switches, state.slices);
  const slice = isSelectedSliceListed() && state.slice?.name === getSelectedName() ? state.slice : undefined;
  const switches = state.switches.filter(predicates.matchesSwitch);
  const banner = renderBanner();
  document.body.classList.toggle("outdated", banner.length > 0);
  updateSection("banner", banner);
  updateSection("summary", state.summary ? tables.renderSummary(state.summary, banner.length > 0) : []);
  updateSection("problems", renderProblems());
  updateTable("slices",
    tables.renderSlices(state.slices.filter(predicates.matchesSlice), getSelectedName(), state.sortColumns.slices));
  updateSection("slice", renderPlacement(slice));
  updateSection("sites", renderSites(switches, slice?.vswitches.flatMap(listShards) ?? []));
  updateTable("switches", renderRanking(switches, state.sortColumns.switches));
  updateHistory("events", tables.renderEvents(state.events.filter(predicates.matchesEvent)));
  updateHistory("operations",
    tables.renderOperations(state.operations.filter(predicates.matchesOperation), banner.length > 0));
  updateHistory("moves", tables.renderMoves(state.moves.filter(predicates.matchesMove)));
}

/**
 * Returns the unfinished entries and then the others, each newest first.
 * @template {{state: string}} View @param {View[]} views Oldest first.
 */
function sortHistory(views) {
  /** @param {View} view */
  const getRank = (view) => Number(FINAL_STATES.test(view.state));
  return views.reverse().sort((left, right) => getRank(left) - getRank(right));
}

// Stale reads keep the page working on a controller that has no quorum; the status says so.
async function refreshPage() {
  const { visibilityChangeCount } = state;
  if (!document.hidden) {
    const history = `stale=true&limit=${HISTORY_LENGTH}`;
    await Promise.all([
      loadReply("the status", "status", (reply) => {
        state.status = reply;
        state.summary = reply.is_loading_store ? state.summary : reply;
      }),
      loadReply("switches", "switches?stale=true", (reply) => { state.switches = reply.switches; }),
      loadReply("slices", "slices?stale=true", (reply) => { state.slices = reply.slices; })
        .then(loadSelectedSlice),
      loadReply("operations", `operations?${history}`, (reply) => {
        state.operations = sortHistory(reply.operations);
      }),
      loadReply("moves", `moves?${history}`, (reply) => { state.moves = sortHistory(reply.moves); }),
      loadEvents(),
    ]);
    if (visibilityChangeCount === state.visibilityChangeCount) {
      state.errors.delete("visibility");
    }
    recordRefreshTime();
    renderPage();
  }
}

function startRefresh() {
  clearTimeout(state.refreshTimer);
  state.refreshTimer = undefined;
  refreshPage().finally(() => { state.refreshTimer = setTimeout(startRefresh, REFRESH_INTERVAL_MS); });
}

filter.addEventListener("input", renderPage);
for (const id of Object.keys(state.sortColumns)) {
  document.getElementById(id)?.addEventListener("click", ({ target }) => {
    if (target instanceof HTMLButtonElement) {
      state.sortColumns[id] = target.value;
      renderPage();
    }
  });
}
// The banner stays until a refresh has run entirely in the visible tab.
document.addEventListener("visibilitychange", () => {
  state.visibilityChangeCount += 1;
  state.errors.set("visibility", "it is not refreshed while its tab is hidden");
  renderPage();
  if (state.refreshTimer !== undefined) {
    startRefresh();
  }
});
addEventListener("hashchange", () => loadSelectedSlice().then(renderPage));
startRefresh();
