// A slice's graph. Columns are distances from the first attachment, and each site is a horizontal band.

import { createSvgElement, formatEnum } from "./elements.js";

const NODE = { width: 116, height: 42 };
const COLUMN_WIDTH = 138;
// A wider graph scrolls, because scaling it to its panel would make the text too small.
const MAX_FITTED_WIDTH = 900;
const ROW_HEIGHT = 54;
const BAND_HEADER_HEIGHT = 22;
const MARGIN = 10;

/**
 * @typedef {object} GraphNode
 * @property {string} name
 * @property {string} host The gateway or the primary.
 * @property {string} caption
 * @property {string} state
 * @property {number} radius
 * @property {number} x
 * @property {number} y
 */

/** @param {SliceView} slice @returns {GraphNode[]} */
function listNodes(slice) {
  return [
    ...slice.attachments.map((view) => ({
      name: view.name, host: view.gateway, caption: view.gateway,
      state: view.ready ? "protected" : "starting", radius: NODE.height / 2, x: 0, y: 0,
    })),
    ...slice.vswitches.map((view) => ({
      name: view.name, host: view.primary, caption: [view.primary, ...view.backups].join(" + "),
      state: formatEnum(view.health), radius: 4, x: 0, y: 0,
    })),
  ];
}

/**
 * Returns each node's distance from the first of its component.
 * @param {GraphNode[]} nodes @param {GraphNode[][]} links
 */
function computeDistances(nodes, links) {
  /** @type {Map<GraphNode, number>} */
  const distances = new Map();
  for (const root of nodes) {
    const queue = distances.has(root) ? [] : [{ node: root, distance: 0 }];
    for (const { node, distance } of queue) {
      if (!distances.has(node)) {
        distances.set(node, distance);
        queue.push(...links.filter((ends) => ends.includes(node)).flat()
          .map((neighbor) => ({ node: neighbor, distance: distance + 1 })));
      }
    }
  }
  return distances;
}

/** @param {GraphNode} node */
function createNode({ name, caption, state, radius, x, y }) {
  const centered = { x: NODE.width / 2, "text-anchor": "middle" };
  return createSvgElement("g", { class: `node ${state}`, transform: `translate(${x} ${y})` },
    createSvgElement("title", {}, `${name}: ${caption}`),
    createSvgElement("rect", { ...NODE, rx: radius }),
    createSvgElement("text", { ...centered, y: 17, class: "name" }, name),
    createSvgElement("text", { ...centered, y: 33, class: "muted" }, caption));
}

/** @param {SliceView} slice @param {SwitchView[]} switches */
export function renderGraph(slice, switches) {
  const nodes = listNodes(slice);
  const links = (slice.spec?.links ?? []).map((link) =>
    nodes.filter((node) => [link.from, link.to].some((end) => end.split(".")[0] === node.name)))
    .filter((ends) => ends.length === 2);
  const distances = computeDistances(nodes, links);
  const sites = new Map(switches.map((view) => [view.name, view.site]));
  const width = Math.max(0, ...distances.values()) * COLUMN_WIDTH + NODE.width + 2 * MARGIN;
  const bands = [];
  let height = 0;
  for (const site of new Set([...distances.keys()].map((node) => sites.get(node.host)))) {
    /** @type {number[]} */
    const rowCounts = [];
    for (const [node, column] of distances) {
      if (sites.get(node.host) === site) {
        const row = rowCounts[column] ?? 0;
        rowCounts[column] = row + 1;
        node.x = MARGIN + column * COLUMN_WIDTH;
        node.y = height + BAND_HEADER_HEIGHT + row * ROW_HEIGHT;
      }
    }
    const bandHeight = BAND_HEADER_HEIGHT + Math.max(...Object.values(rowCounts)) * ROW_HEIGHT;
    bands.push(
      createSvgElement("rect", { class: "site", y: height, width, height: bandHeight - 4, rx: 6 }),
      createSvgElement("text", { class: "muted", x: MARGIN, y: height + 15 }, site ?? "unknown site"));
    height += bandHeight;
  }
  const lines = links.map(([from, to]) => createSvgElement("line", {
    x1: from.x + NODE.width / 2, y1: from.y + NODE.height / 2,
    x2: to.x + NODE.width / 2, y2: to.y + NODE.height / 2,
  }));
  const attributes = {
    width, height, viewBox: `0 0 ${width} ${height}`, class: width <= MAX_FITTED_WIDTH ? "fitted" : "",
    role: "img", "aria-label": `Graph of ${slice.name}`,
  };
  return createSvgElement("svg", attributes, ...bands, ...lines, ...nodes.map(createNode));
}
