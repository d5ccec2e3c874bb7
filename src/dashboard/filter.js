// The filter selects the objects whose names contain its text, and those that are related to them.

/**
 * Returns the views that have a primary.
 * @param {VSwitchView} vswitch
 */
export function listShards(vswitch) {
  return vswitch.shards?.length ? vswitch.shards : [vswitch];
}

/** @param {SliceView} slice */
function listSwitchNames(slice) {
  return [...slice.vswitches.flatMap(listShards).flatMap((view) =>
    [view.primary, ...view.backups, view.remote_replica?.switch_name]),
    ...slice.attachments.flatMap((view) => [view.gateway, ...view.standbys, ...view.lanes.map((lane) => lane.gateway)])];
}

/** @param {string} filterText @param {SwitchView[]} switches @param {SliceView[]} slices */
export function createPredicates(filterText, switches, slices) {
  const pattern = filterText.trim().toLowerCase();
  /** @param {string[]} texts */
  const matchesText = (...texts) => texts.some((text) => text.toLowerCase().includes(pattern));
  const namedSwitches = switches.filter((view) => matchesText(view.name, view.site, view.rack ?? "", view.machine));
  /** @type {Set<string | undefined>} */
  const switchNames = new Set(namedSwitches.map((view) => view.name));
  /** @param {SliceView} slice */
  const isSliceNamed = (slice) => matchesText(slice.name) || (pattern.includes("/") &&
    matchesText(...[...slice.vswitches.flatMap(listShards), ...slice.attachments].map((view) => `${slice.name}/${view.name}`)));
  const hostNames = new Set(slices.filter(isSliceNamed).flatMap(listSwitchNames));
  /** @param {(string | undefined)[]} names */
  const includesSwitch = (names) => names.some((name) => switchNames.has(name));
  /** @param {SwitchSelector | undefined} selector */
  const selectsSwitch = (selector) => namedSwitches.some((view) =>
    view.name === selector?.name || view.machine === selector?.machine || view.site === selector?.site ||
    (selector?.rack && [view.rack, `${view.site}/${view.rack}`].includes(selector.rack)));
  return {
    /** @param {SwitchView} view */
    matchesSwitch: (view) => switchNames.has(view.name) || hostNames.has(view.name),
    /** @param {SliceView} view */
    matchesSlice: (view) => isSliceNamed(view) || includesSwitch(listSwitchNames(view)),
    /** @param {ClusterEvent} event The marker of a gap has no type. */
    matchesEvent: (event) => event.type === "" || matchesText(event.type, event.message) ||
      includesSwitch([event.switch_name, event.former_switch_name]),
    /** @param {OperationView} view */
    matchesOperation: (view) => matchesText(view.summary) ||
      includesSwitch([...view.safe_to_stop, ...view.standby_switches]) ||
      selectsSwitch(view.request.drain?.of ?? view.request.cordon ?? view.request.uncordon),
    /** @param {MoveView} view */
    matchesMove: (view) => matchesText(pattern.includes("/") ? `${view.slice}/${view.vswitch}` : view.slice) ||
      includesSwitch([...view.source.split(","), ...view.target.split(","), ...view.backups, ...view.former_backups]),
  };
}
