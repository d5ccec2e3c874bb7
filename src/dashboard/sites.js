// The map of sites, with one cell per switch, and the ranking of switches by load.

import { createElement, createSortButtons, createTable, formatCount } from "./elements.js";

const LOAD_LEVEL_COUNT = 5;
const MAX_RANKED_SWITCH_COUNT = 100;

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

/** @param {number} share */
function formatPercentage(share) {
  return `${Math.round(share * 100)}%`;
}

/** @param {SwitchView} view */
function formatStatus(view) {
  return [!view.connected && "disconnected", view.cordoned && "cordoned", view.standby && "standby"]
    .filter(Boolean).join(", ") || "in service";
}

/**
 * The value and the format of each column by which switches can be ranked.
 * @type {Record<string, [(view: SwitchView) => number, (value: number) => string]>}
 */
const LOAD_COLUMNS = {
  Load: [computeUtilization, formatPercentage],
  CPU: [(view) => view.cpu_utilization, formatPercentage],
  Flows: [(view) => Number(view.flow_count), formatCount],
  "Packets/s": [(view) => view.packets_per_s, formatCount],
  Primaries: [(view) => view.primaries.length, String],
  Backups: [(view) => view.backups.length, String],
  Remote: [(view) => view.remote_replicas?.length ?? 0, String],
};

/** @param {SwitchView[]} switches @param {string} sortColumn A key of LOAD_COLUMNS. */
export function renderRanking(switches, sortColumn) {
  const [getSortValue] = LOAD_COLUMNS[sortColumn];
  return createTable(["Name", "Machine", "Status", ...createSortButtons(Object.keys(LOAD_COLUMNS), sortColumn)],
    [...switches].sort((left, right) => getSortValue(right) - getSortValue(left))
      .slice(0, MAX_RANKED_SWITCH_COUNT)
      .map((view) => [view.name, view.machine, formatStatus(view),
        ...Object.values(LOAD_COLUMNS).map(([getValue, formatValue]) => formatValue(getValue(view)))]));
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
  const load = `${formatPercentage(utilization)} used, ${formatCount(view.flow_count)} flows, ` +
    `${formatCount(view.packets_per_s)} packets/s`;
  const location = view.rack ? `${view.machine} in rack ${view.rack}` : view.machine;
  return createElement("span", {
    class: classes.filter(Boolean).join(" "),
    role: "img",
    title: `${view.name} on ${location}: ${formatStatus(view)}${view.connected ? `, ${load}` : ""}`,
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
