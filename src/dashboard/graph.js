// A slice's graph. Columns are distances from the first attachment, and each site is a horizontal band.

import { createSvgElement, formatCount, formatEnum } from "./elements.js";
import { listShards } from "./filter.js";

const NODE_HEIGHT = 42;
const MIN_NODE_WIDTH = 96;
const NODE_PADDING = 14;
const COLUMN_GAP = 36;
// A wider graph scrolls, because scaling it to its panel would make the text too small.
const MAX_FITTED_WIDTH = 900;
const ROW_HEIGHT = 54;
const BAND_HEADER_HEIGHT = 22;
const MARGIN = 10;

/**
 * @typedef {object} GraphNode
 * @property {string} name
 * @property {string} host The gateway or the primary.
 * @property {string} state
 * @property {string} caption The second line.
 * @property {number} radius
 * @property {number} x
 * @property {number} y
 */

/** @param {SliceView} slice @returns {GraphNode[]} */
function listNodes(slice) {
  return [
    ...slice.attachments.flatMap((view) => view.lanes.length === 0
      ? [{ name: view.name, host: view.gateway, state: view.health, caption: view.gateway }]
      : view.lanes.map((lane) => ({
        name: `${view.name}:${lane.gateway}`, host: lane.gateway, state: lane.state,
        caption: `${formatEnum(lane.state)}, ${formatCount(lane.ingress_packets_per_s ?? 0)}/s in, ` +
          `${formatCount(lane.egress_packets_per_s ?? 0)}/s out`,
      })),
    ).map((node) => ({ ...node, state: formatEnum(node.state), radius: NODE_HEIGHT / 2, x: 0, y: 0 })),
    ...slice.vswitches.flatMap(listShards).map((view) => ({
      name: view.name, host: view.primary, caption: view.primary,
      state: formatEnum(view.health), radius: 4, x: 0, y: 0,
    })),
  ];
}

/** @param {GraphNode} node */
function getEndpointName(node) {
  return node.name.split(":")[0];
}

/**
 * Returns each node's distance from the first endpoint of its component, with all its lanes or shards.
 * @param {GraphNode[]} nodes @param {GraphNode[][]} links
 */
function computeDistances(nodes, links) {
  /** @type {Map<GraphNode, number>} */
  const distances = new Map();
  for (const root of nodes) {
    const queue = nodes.filter((node) => !distances.has(root) && getEndpointName(node) === getEndpointName(root))
      .map((node) => ({ node, distance: 0 }));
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

/**
 * Returns a width that holds the longest of `labels` in the graph's widest font.
 * @param {string[]} labels
 */
function computeNodeWidth(labels) {
  const context = /** @type {CanvasRenderingContext2D} */ (document.createElement("canvas").getContext("2d"));
  context.font = "700 12px system-ui, sans-serif";
  return Math.max(MIN_NODE_WIDTH,
    ...labels.map((label) => Math.ceil(context.measureText(label).width) + 2 * NODE_PADDING));
}

/** @param {GraphNode} node @param {number} width */
function createNode({ name, host, state, caption, radius, x, y }, width) {
  const centered = { x: width / 2, "text-anchor": "middle" };
  return createSvgElement("g", { class: `node ${state}`, transform: `translate(${x} ${y})` },
    createSvgElement("title", {}, `${name} on ${host}: ${state}`),
    createSvgElement("rect", { width, height: NODE_HEIGHT, rx: radius }),
    createSvgElement("text", { ...centered, y: 17, class: "name" }, name),
    createSvgElement("text", { ...centered, y: 33, class: "muted" }, caption));
}

/** @param {SliceView} slice @param {SwitchView[]} switches */
export function renderGraph(slice, switches) {
  const nodes = listNodes(slice);
  /** @param {string} end */
  const findNodes = (end) => nodes.filter((node) => getEndpointName(node) === end.split(".")[0]);
  const links = (slice.spec?.links ?? []).flatMap((link) =>
    findNodes(link.from).flatMap((from) => findNodes(link.to).map((to) => [from, to])));
  const distances = computeDistances(nodes, links);
  const sites = new Map(switches.map((view) => [view.name, view.site]));
  const nodeWidth = computeNodeWidth(nodes.flatMap((node) => [node.name, node.caption]));
  const width = Math.max(0, ...distances.values()) * (nodeWidth + COLUMN_GAP) + nodeWidth + 2 * MARGIN;
  const bands = [];
  let height = 0;
  for (const site of new Set([...distances.keys()].map((node) => sites.get(node.host)))) {
    /** @type {number[]} */
    const rowCounts = [];
    for (const [node, column] of distances) {
      if (sites.get(node.host) === site) {
        const row = rowCounts[column] ?? 0;
        rowCounts[column] = row + 1;
        node.x = MARGIN + column * (nodeWidth + COLUMN_GAP);
        node.y = height + BAND_HEADER_HEIGHT + row * ROW_HEIGHT;
      }
    }
    const bandHeight = BAND_HEADER_HEIGHT + Math.max(...Object.values(rowCounts)) * ROW_HEIGHT;
    bands.push(
      createSvgElement("rect", { class: "site", y: height, width, height: bandHeight - 4, rx: 6 }),
      createSvgElement("text", { class: "muted", x: MARGIN, y: height + 15 }, site ?? "unknown site"));
    height += bandHeight;
  }
  // A link runs between the facing sides of its nodes, so that it passes behind no other node.
  links.forEach((ends) => ends.sort((left, right) => left.x - right.x));
  const lines = links.map(([from, to]) => createSvgElement("line", {
    x1: from.x + (from.x === to.x ? nodeWidth / 2 : nodeWidth), y1: from.y + NODE_HEIGHT / 2,
    x2: to.x + (from.x === to.x ? nodeWidth / 2 : 0), y2: to.y + NODE_HEIGHT / 2,
  }));
  const attributes = {
    width, height, viewBox: `0 0 ${width} ${height}`, class: width <= MAX_FITTED_WIDTH ? "fitted" : "",
    role: "img", "aria-label": `Graph of ${slice.name}`,
  };
  return createSvgElement("svg", attributes, ...bands, ...lines,
    ...nodes.map((node) => createNode(node, nodeWidth)));
}
