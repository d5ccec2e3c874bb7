// The map of sites, with one cell per switch.

import { createElement, formatCount } from "./elements.js";

const LOAD_LEVEL_COUNT = 5;

/**
 * Returns the highest share in use of any resource.
 * @param {SwitchView} view
 */
function computeUtilization(view) {
  /** @param {number | string} used @param {string | undefined} capacity */
  const divide = (used, capacity) => (Number(capacity) > 0 ? Number(used) / Number(capacity) : 0);
  return Math.max(view.cpu_utilization, divide(view.flow_count, view.capacity?.flows),
    divide(view.packets_per_s, view.capacity?.packets_per_s),
    divide(view.memory_bytes, view.capacity?.memory_bytes));
}

/** @param {SwitchView} view @param {VSwitchView[]} selected */
function createCell(view, selected) {
  const utilization = computeUtilization(view);
  const level = Math.min(LOAD_LEVEL_COUNT - 1, Math.floor(utilization * LOAD_LEVEL_COUNT));
  const classes = [
    "switch",
    view.connected ? `load-${level}` : "disconnected",
    view.gateway && "gateway",
    (view.cordoned || view.standby) && "inactive",
    selected.some((vswitch) => vswitch.primary === view.name) && "primary",
    selected.some((vswitch) => vswitch.backups.includes(view.name)) && "backup",
  ];
  const load = `${Math.round(utilization * 100)}% used, ${formatCount(view.flow_count)} flows, ` +
    `${formatCount(view.packets_per_s)} packets/s`;
  return createElement("span", {
    class: classes.filter(Boolean).join(" "),
    role: "img",
    title: `${view.name} on ${view.machine}: ${view.connected ? load : "disconnected"}`,
  });
}

/** @param {SwitchView[]} switches @param {VSwitchView[]} selected */
export function renderSites(switches, selected) {
  /** @type {Map<string, SwitchView[]>} */
  const sites = new Map();
  for (const view of switches) {
    const members = sites.get(view.site) ?? [];
    sites.set(view.site, members);
    members.push(view);
  }
  const { compare } = new Intl.Collator("en", { numeric: true });
  return [...sites].sort(([left], [right]) => compare(left, right)).map(([site, members]) => {
    members.sort((left, right) => compare(left.name, right.name));
    return createElement("div", {},
      createElement("h3", {}, `${site} `, createElement("span", { class: "muted" }, `${members.length}`)),
      ...members.map((view) => createCell(view, selected)));
  });
}
