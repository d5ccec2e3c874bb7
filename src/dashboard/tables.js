// The summary and the tables.

import {
  TIME_ZONE, createElement, createSortButtons, createState, createTable, createTime, formatCount,
} from "./elements.js";

const MAX_LISTED_BLOCKER_COUNT = 3;
const MAX_LISTED_SWITCH_COUNT = 12;
const HEALTH_ORDER = ["HEALTH_PROTECTED", "HEALTH_DEGRADED", "HEALTH_STARTING", "HEALTH_UNAVAILABLE"];

/** @type {Record<string, (slice: SliceView) => number>} */
const SLICE_SORT_VALUES = {
  Health: (slice) => HEALTH_ORDER.indexOf(slice.health),
  Vswitches: (slice) => slice.vswitches.length,
  Flows: (slice) => slice.vswitches.reduce((sum, view) => sum + Number(view.flow_count), 0),
  "Packets/s": (slice) => slice.packets_per_s,
};

/** @param {ClusterStatus} status @param {boolean} isOutdated */
export function renderSummary(status, isOutdated) {
  const reachableCount = status.controllers.filter((replica) => replica.reachable).length;
  return [
    [`${reachableCount}/${status.controllers.length}`, "controllers"],
    [`${status.connected_switch_count}/${status.switch_count}`, "switches"],
    [`${status.slice_count}`, "slices"],
    [`${status.protected_vswitch_count}/${status.vswitch_count}`, "vswitches protected"],
    [`${status.active_move_count}`, "active moves"],
    ...isOutdated ? [["Outdated", "counts"]] : [],
    [TIME_ZONE, "time zone"],
  ].map(([value, label]) => createElement("span", {}, createElement("b", {}, value), ` ${label}`));
}

/** @param {SliceView[]} slices @param {string | undefined} selectedName @param {string} sortColumn */
export function renderSlices(slices, selectedName, sortColumn) {
  const getSortValue = SLICE_SORT_VALUES[sortColumn];
  const sorted = [...slices].sort((left, right) => getSortValue(right) - getSortValue(left));
  const headings = ["Name", ...createSortButtons(Object.keys(SLICE_SORT_VALUES), sortColumn)];
  return createTable(headings, sorted.map((slice) => [
    createElement("a", {
      href: `#${encodeURIComponent(slice.name)}`,
      "aria-current": String(slice.name === selectedName),
    }, slice.name),
    createState(slice.health),
    `${slice.vswitches.length}`,
    slice.vswitches.some((view) => view.is_load_incomplete) ? "unknown" : formatCount(SLICE_SORT_VALUES.Flows(slice)),
    formatCount(slice.packets_per_s),
  ]));
}

/** @param {VSwitchView[]} vswitches */
export function renderReplicas(vswitches) {
  const views = vswitches.flatMap((view) => [view, ...view.shards ?? []]);
  return createTable(["Vswitch", "Health", "Primary", "Backups", "Flows", "Packets/s", "Detail"],
    views.map((view) => [view.name, createState(view.health), view.primary,
      view.backups.join(", ") +
        (view.remote_replica ? ` (remote: ${view.remote_replica.switch_name})` : ""),
      ...[view.flow_count, view.packets_per_s].map((count) => view.is_load_incomplete ? "unknown" : formatCount(count)),
      view.detail]));
}

/** @param {string[]} items @param {number} limit */
function formatList(items, limit) {
  return items.slice(0, limit).join(", ") + (items.length > limit ? ` and ${items.length - limit} more` : "");
}

/** @param {OperationView} view */
function createOperationProgress(view) {
  const moveCount = view.started_move_count + view.pending_move_count;
  return moveCount === 0 ? "" : createElement("span", {},
    view.state === "STATE_RUNNING"
      ? createElement("progress", { value: view.committed_move_count, max: moveCount }) : "",
    `${view.committed_move_count}/${moveCount}`);
}

/**
 * Of the finished operations, only these have their detail and blockers evaluated at each request.
 * @param {OperationView} view
 */
function isSuccessfulDrain(view) {
  return view.state === "STATE_SUCCEEDED" && view.request.drain !== undefined;
}

/** @param {string} kind @param {string} text */
function createVerdict(kind, text) {
  return createElement("strong", { class: `verdict ${kind}` }, text);
}

/** @param {OperationView} view @param {boolean} isOutdated */
function createOperationDetail(view, isOutdated) {
  if (isOutdated && view.safe_to_stop.length > 0) {
    return createVerdict("degraded", "verdict unknown: the page is out of date");
  }
  if (isSuccessfulDrain(view)) {
    // The detail ends with the first blocker.
    return view.blockers.length === 0 ? createVerdict(view.safe_to_stop.length > 0 ? "protected" : "muted", view.detail)
      : createVerdict("unavailable", formatList([view.detail, ...view.blockers.slice(1)], MAX_LISTED_BLOCKER_COUNT));
  }
  const blockers = formatList(view.blockers, MAX_LISTED_BLOCKER_COUNT);
  return [
    view.detail,
    blockers && (view.state === "STATE_RUNNING" ? blockers : `when it ended: ${blockers}`),
    view.safe_to_stop.length > 0 && `safe to stop: ${formatList(view.safe_to_stop, MAX_LISTED_SWITCH_COUNT)}`,
    view.standby_switches.length > 0 && `on standby: ${formatList(view.standby_switches, MAX_LISTED_SWITCH_COUNT)}`,
  ].filter(Boolean).join("; ");
}

/** @param {OperationView[]} operations @param {boolean} isOutdated */
export function renderOperations(operations, isOutdated) {
  return createTable(["ID", "Started", "Request", "State", "Moves", "Detail"], operations.map((view) => [
    view.id,
    createTime(view.created_at_s),
    view.summary,
    // A green state would contradict a withdrawn verdict.
    isSuccessfulDrain(view) ? "succeeded" : createState(view.state),
    createOperationProgress(view),
    createOperationDetail(view, isOutdated),
  ]));
}

/** @param {MoveView} view */
function formatChange(view) {
  if (view.resharding) {
    const { is_merge: isMerge, former_shard_count: formerCount, shard_count: count } = view.resharding;
    return `${isMerge ? "merge" : "split"}: shards ${formerCount} \u2192 ${count}`;
  }
  if (view.is_attachment) {
    return `gateway ${view.source} \u2192 ${view.target}`;
  }
  // An earlier move may change the source and the backups before this one starts.
  if (view.started_at_s === 0) {
    return `primary \u2192 ${view.target}${view.backups.length > 0 ? `; backups \u2192 ${view.backups.join(", ")}` : ""}`;
  }
  const primary = view.source !== view.target && `primary ${view.source} \u2192 ${view.target}`;
  /** @param {string[]} names @param {string[]} excluded */
  const subtractNames = (names, excluded) => names.filter((name) => !excluded.includes(name)).join(", ");
  const removed = subtractNames(view.former_backups, view.backups);
  const added = subtractNames(view.backups, view.former_backups);
  return [primary, added && `add backup ${added}`, removed && `remove backup ${removed}`]
    .filter(Boolean).join("; ") || `renew the backups of ${view.source}`;
}

/**
 * An attachment's two counts are those of opposite directions, so they need not be equal.
 * @param {MoveView} view
 */
function formatTraffic({ traffic, is_attachment: isAttachment }) {
  if (traffic === undefined) {
    return "";
  }
  const { packets_entered: entered, packets_left: left, packets_dropped: dropped } = traffic;
  return isAttachment ? `${entered} from the tenant / ${left} to it / ${dropped}` : `${entered} / ${left} / ${dropped}`;
}

/** @param {MoveView[]} moves */
export function renderMoves(moves) {
  return createTable(
    ["ID", "Started", "Vswitch", "Change", "State", "Entries", "Duration", "Pause",
      "Packets in / out / dropped", "Reason"],
    moves.map((view) => [
      view.id,
      createTime(view.started_at_s),
      `${view.slice}/${view.vswitch}`,
      formatChange(view),
      createState(view.state),
      view.state === "STATE_COPYING"
        ? createElement("progress", { value: view.entries_copied, max: view.entries_total })
        : formatCount(view.entries_copied),
      view.started_at_s > 0 && view.finished_at_s > 0
        ? `${(view.finished_at_s - view.started_at_s).toFixed(2)} s` : "",
      view.pause_s > 0 ? `${(view.pause_s * 1000).toFixed(2)} ms` : "",
      formatTraffic(view),
      [view.reason || `operation ${view.operation_id}`, view.detail].filter(Boolean).join(": "),
    ]));
}

/** @param {ClusterEvent[]} events */
export function renderEvents(events) {
  return createTable(["Time", "Type", "Message"],
    events.map((event) => [createTime(event.time_s), event.type, event.message]));
}
