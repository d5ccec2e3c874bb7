// The summary and the tables.

import { createElement, createState, createTable, formatCount } from "./elements.js";

/** @param {ClusterStatus} status */
export function renderSummary(status) {
  const reachableCount = status.controllers.filter((replica) => replica.reachable).length;
  return [
    [`${reachableCount}/${status.controllers.length}`, "controllers"],
    [`${status.connected_switch_count}/${status.switch_count}`, "switches"],
    [`${status.slice_count}`, "slices"],
    [`${status.protected_vswitch_count}/${status.vswitch_count}`, "vswitches protected"],
    [`${status.active_move_count}`, "active moves"],
  ].map(([value, label]) => createElement("span", {}, createElement("b", {}, value), ` ${label}`));
}

/** @param {SliceView[]} slices @param {string | undefined} selectedName */
export function renderSlices(slices, selectedName) {
  return createTable(["Name", "Health", "Vswitches", "Flows", "Packets/s"], slices.map((slice) => [
    createElement("a", {
      href: `#${encodeURIComponent(slice.name)}`,
      "aria-current": String(slice.name === selectedName),
    }, slice.name),
    createState(slice.health),
    `${slice.vswitches.length}`,
    formatCount(slice.vswitches.reduce((sum, view) => sum + Number(view.flow_count), 0)),
    formatCount(Math.max(0, ...slice.vswitches.map((view) => view.packets_per_s))),
  ]));
}

/** @param {VSwitchView[]} vswitches */
export function renderReplicas(vswitches) {
  return createTable(["Vswitch", "Health", "Primary", "Backups", "Flows", "Packets/s", "Detail"],
    vswitches.map((view) => [view.name, createState(view.health), view.primary,
      view.backups.join(", "), formatCount(view.flow_count), formatCount(view.packets_per_s),
      view.detail]));
}

/** @param {OperationView[]} operations */
export function renderOperations(operations) {
  return createTable(["ID", "Kind", "State", "Detail"], operations.map((view) => [
    view.id,
    Object.entries(view.request ?? {}).find(([, value]) => typeof value === "object")?.[0] ?? "",
    createState(view.state),
    [view.detail, ...view.blockers.slice(0, 3)].filter(Boolean).join("; "),
  ]));
}

/** @param {MoveView[]} moves */
export function renderMoves(moves) {
  return createTable(["ID", "Vswitch", "Route", "State", "Entries", "Duration", "Pause"],
    moves.map((view) => [
      view.id,
      `${view.slice}/${view.vswitch}`,
      `${view.source} \u2192 ${view.target}`,
      createState(view.state, view.detail),
      view.state === "STATE_COPYING"
        ? createElement("progress", { value: view.entries_copied, max: view.entries_total })
        : formatCount(view.entries_copied),
      view.started_at_s > 0 && view.finished_at_s > 0
        ? `${(view.finished_at_s - view.started_at_s).toFixed(2)} s` : "",
      view.pause_s > 0 ? `${(view.pause_s * 1000).toFixed(2)} ms` : "",
    ]));
}
