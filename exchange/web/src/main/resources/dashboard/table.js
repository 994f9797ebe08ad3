import { createElement } from "./dom.js";
import { groupDigits } from "./format.js";

/** @import {Row} from "./api.js" */

const NUMBER_COLUMNS = new Set([
  "closing",
  "epoch",
  "price",
  "quantity",
  "filled_quantity",
  "remaining_quantity",
  "indicative_price",
  "indicative_volume",
  "surplus",
  "reference_price",
  "opening_price",
  "closing_price",
  "used_percent",
  "gross_exposure",
  "max_gross_exposure",
  "net_exposure",
  "max_net_exposure",
]);

/**
 * @param {string} title
 * @param {Record<string, string>} columns the heading for each key of a row
 * @param {Row[]} rows
 * @returns {HTMLElement}
 */
export function createTable(title, columns, rows) {
  const keys = Object.keys(columns);
  const header = keys.map((key) =>
    createElement("th", NUMBER_COLUMNS.has(key) ? "number" : "", columns[key]),
  );
  const body = rows.map((row) => keys.map((key) => createCell(key, String(row[key] ?? ""))));
  const table = createElement(
    "table",
    "",
    ...[header, ...body].map((cells) => createElement("tr", "", ...cells)),
  );
  return createElement(
    "div",
    "",
    createElement("h3", "", title),
    rows.length === 0
      ? createElement("small", "", "None found")
      : createElement("div", "rows", table),
  );
}

/**
 * Keeps the scrolled element of the table in `output`, and with it the position and the focus.
 *
 * @param {HTMLElement} output
 * @param {HTMLElement} table from {@link createTable}
 */
export function updateTable(output, table) {
  const rows = output.querySelector(".rows");
  const newRows = table.querySelector(".rows");
  if (rows && newRows) {
    output.querySelector("h3")?.replaceWith(table.children[0]);
    rows.replaceChildren(...newRows.children);
  } else {
    output.replaceChildren(table);
  }
}

/**
 * @param {string} key
 * @param {string} text
 * @returns {HTMLElement}
 */
function createCell(key, text) {
  return NUMBER_COLUMNS.has(key)
    ? createElement("td", "number", groupDigits(text))
    : createElement("td", "", text);
}
