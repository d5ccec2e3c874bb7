// Builds DOM nodes. Strings always become text nodes, so text from the API is never parsed as markup.

const SVG_NAMESPACE = "http://www.w3.org/2000/svg";
const COMPACT_NUMBERS = new Intl.NumberFormat("en", { notation: "compact" });
const TIMES = new Intl.DateTimeFormat("en", {
  month: "short", day: "numeric", hour: "2-digit", minute: "2-digit", second: "2-digit", hourCycle: "h23",
});
export const TIME_ZONE = TIMES.resolvedOptions().timeZone;

/** @typedef {Record<string, string | number>} Attributes */
/** @typedef {Node | string} Child */

/** @param {Element} element @param {Attributes} attributes @param {Child[]} children */
function fillElement(element, attributes, children) {
  for (const [name, value] of Object.entries(attributes)) {
    element.setAttribute(name, String(value));
  }
  element.append(...children);
  return element;
}

/** @param {string} tag @param {Attributes} attributes @param {Child[]} children */
export function createElement(tag, attributes, ...children) {
  return fillElement(document.createElement(tag), attributes, children);
}

/** @param {string} tag @param {Attributes} attributes @param {Child[]} children */
export function createSvgElement(tag, attributes, ...children) {
  return fillElement(document.createElementNS(SVG_NAMESPACE, tag), attributes, children);
}

/** @param {Child[]} headings @param {Child[][]} rows */
export function createTable(headings, rows) {
  if (rows.length === 0) {
    return createElement("p", { class: "muted" }, "None");
  }
  /** @param {string} tag @param {Child[]} cells */
  const createRow = (tag, cells) =>
    createElement("tr", {}, ...cells.map((cell) => createElement(tag, {}, cell)));
  return createElement("table", {}, createRow("th", headings),
    ...rows.map((cells) => createRow("td", cells)));
}

/** @param {string[]} columns @param {string} sortColumn */
export function createSortButtons(columns, sortColumn) {
  return columns.map((column) =>
    createElement("button", { value: column, "aria-pressed": String(column === sortColumn) }, column));
}

/**
 * Returns "protected" for "HEALTH_PROTECTED".
 * @param {string} value
 */
export function formatEnum(value) {
  return value.slice(value.indexOf("_") + 1).toLowerCase();
}

/** @param {string} value @param {string} detail */
export function createState(value, detail = "") {
  return createElement("span", { class: formatEnum(value), title: detail }, formatEnum(value));
}

/** @param {number | string} value */
export function formatCount(value) {
  return COMPACT_NUMBERS.format(Math.round(Number(value)));
}

/** @param {number} unixTimeS Zero if the time has not been reached. */
export function createTime(unixTimeS) {
  const date = new Date(unixTimeS * 1000);
  return unixTimeS === 0 ? "" : createElement("time", { datetime: date.toISOString() }, TIMES.format(date));
}

/**
 * Makes the children of `parent` equal to `children`. Unchanged nodes stay, which keeps the focus,
 * the selection, tooltips and scroll positions through a refresh.
 * @param {Element} parent @param {Node[]} children
 */
export function updateChildren(parent, children) {
  children.forEach((child, index) => {
    const current = parent.childNodes[index];
    if (current === undefined) {
      parent.append(child);
    } else if (current instanceof Element && current.cloneNode().isEqualNode(child.cloneNode())) {
      updateChildren(current, [...child.childNodes]);
    } else if (!current.isEqualNode(child)) {
      current.replaceWith(child);
    }
  });
  while (parent.childNodes.length > children.length) {
    parent.lastChild?.remove();
  }
}
