// Looks up an order, or a firm's positions, live orders and latest fills.

import { fetchResource } from "./api.js";
import { createElement, getElement } from "./dom.js";
import { findLatestFills, MAX_FILL_COUNT } from "./fills.js";
import { formatCount } from "./format.js";
import { createTable } from "./table.js";

const MAX_LIVE_ORDER_ROWS = 500;

let latestLookupNumber = 0;

/**
 * @param {Record<string, string>} values of the lookup form
 * @returns {Promise<void>}
 */
export async function runLookup(values) {
  const lookupNumber = ++latestLookupNumber;
  const output = getElement("lookup-result");
  const query = { firm: values.firm.trim(), instrument: values.instrument.trim() };
  const ids = { client_order_id: values.client_order_id, order_id: values.order_id.trim() };
  output.replaceChildren(createElement("p", "", "Reading…"));
  const scope = query.instrument ? `only ${query.instrument}` : "all instruments";
  const time = `${new Date().toLocaleString("en-GB", { timeZone: "UTC" })} UTC`;
  const caption = `Firm ${query.firm}, ${scope}, as of ${time}. Look up again to refresh.`;
  const lookup =
    ids.client_order_id || ids.order_id
      ? describeOrders({ ...query, ...ids })
      : Promise.resolve(describeFirm(query));
  const elements = await lookup.catch((error) => [createErrorMessage(error)]);
  if (lookupNumber === latestLookupNumber) {
    output.replaceChildren(createElement("p", "caption", caption), ...elements);
  }
}

/**
 * @param {Record<string, string>} query
 * @returns {Promise<HTMLElement[]>}
 */
async function describeOrders(query) {
  const { orders, archived_through_day } = await fetchResource("orders", query);
  const columns = {
    trading_day: "Trading day",
    instrument: "Instrument",
    order_id: "Order ID",
    status: "Status",
    reason: "Reason",
    cancel_cause: "Cancel cause",
    side: "Side",
    price: "Limit",
    filled_quantity: "Filled",
    remaining_quantity: "Remaining",
    time: "Accepted",
  };
  const id = query.client_order_id || query.order_id;
  const table = createTable(`Order “${id}” of firm ${query.firm}`, columns, orders);
  if (archived_through_day !== null) {
    const notice = `The trading days through ${archived_through_day} are archived, and were not searched.`;
    table.append(createElement("p", "", notice));
  }
  if (id !== id.trim()) {
    table.append(
      createElement(
        "p",
        "error",
        "The ID starts or ends with a space, and IDs are compared exactly.",
      ),
    );
  }
  // An order's filled quantity includes its busted fills, and its limit is not its fills' price.
  const filledOrder = orders.findLast((order) => Number(order.filled_quantity) > 0);
  if (!filledOrder) {
    return [table];
  }
  const fills = fetchResource("statement", { firm: query.firm }).then((range) =>
    describeFills({ firm: query.firm, instrument: String(filledOrder.instrument) }, range),
  );
  return [table, createSection("Fills", fills)];
}

/**
 * @param {{firm: string, instrument: string}} query
 * @returns {HTMLElement[]} sections that load and fail separately
 */
function describeFirm(query) {
  const statement = fetchResource("statement", { firm: query.firm });
  const balances = statement.then(({ to_epoch, lines }) =>
    createTable(
      `Balances at epoch ${formatCount(to_epoch)}`,
      { asset: "Asset", closing: "Balance" },
      lines.filter(
        ({ asset }) => !query.instrument || asset === query.instrument || asset === "CASH",
      ),
    ),
  );
  const fills = statement.then((range) => describeFills(query, range));
  return [
    createSection("Balances", balances),
    createSection("Fills", fills),
    createSection("Live orders", describeLiveOrders(query)),
  ];
}

/**
 * @param {string} subject
 * @param {Promise<HTMLElement>} content
 * @returns {HTMLElement}
 */
function createSection(subject, content) {
  const placeholder = createElement("p", "", `Reading ${subject.toLowerCase()}…`);
  content
    .catch((error) => createErrorMessage(error, `${subject} are unavailable: `))
    .then((element) => placeholder.replaceWith(element));
  return createElement("div", "", placeholder);
}

/**
 * @param {Record<string, string>} query
 * @returns {Promise<HTMLElement>}
 */
async function describeLiveOrders(query) {
  const { orders } = await fetchResource("orders/live", query);
  const columns = {
    instrument: "Instrument",
    client_order_id: "Client order ID",
    order_id: "Order ID",
    side: "Side",
    price: "Limit",
    remaining_quantity: "Remaining",
    time: "Accepted",
  };
  const title =
    orders.length > MAX_LIVE_ORDER_ROWS
      ? `First ${MAX_LIVE_ORDER_ROWS} of ${formatCount(orders.length)} live orders`
      : "Live orders";
  return createTable(title, columns, orders.slice(0, MAX_LIVE_ORDER_ROWS));
}

/**
 * @param {Record<string, string>} query
 * @param {{from_epoch: number, to_epoch: number}} settledRange
 * @returns {Promise<HTMLElement>}
 */
async function describeFills(query, { from_epoch, to_epoch }) {
  const columns = {
    epoch: "Epoch",
    event: "Event",
    instrument: "Instrument",
    sequence: "Sequence",
    client_order_id: "Client order ID",
    side: "Side",
    price: "Price",
    quantity: "Quantity",
    time: "Time",
  };
  const { fills: rows, timeoutEpoch } = await findLatestFills(
    (parameters) => fetchResource("fills", { ...query, ...parameters }),
    from_epoch,
    to_epoch,
  );
  const fills = rows.map((row) => ({ event: "fill", ...row }));
  if (timeoutEpoch === null) {
    const subject = fills.length < MAX_FILL_COUNT ? "All fills" : `Latest ${MAX_FILL_COUNT} fills`;
    return createTable(`${subject} since epoch ${formatCount(from_epoch)}`, columns, fills);
  }
  const notice = createElement(
    "p",
    "error",
    `The search for fills timed out at epoch ${formatCount(timeoutEpoch)}; enter an instrument.`,
  );
  return fills.length === 0
    ? notice
    : createElement("div", "", createTable("Latest fills", columns, fills), notice);
}

/**
 * @param {Error} error
 * @param {string} prefix
 * @returns {HTMLElement}
 */
function createErrorMessage(error, prefix = "") {
  return createElement("p", "error", prefix + error.message);
}
