// Shows the instruments' phases and auction prices, and the schedule's next step.

import { fetchResource } from "./api.js";
import { createElement, getElement } from "./dom.js";
import { formatCount, formatQuantity } from "./format.js";
import { createTable, updateTable } from "./table.js";

/** @import {Instrument, Row} from "./api.js" */

const POLL_INTERVAL_MS = 2000;
const MAX_ROW_COUNT = 100;
const STATES = ["trading", "auction", "halted", "closed", "delisted", "unknown"];
const COLUMNS = {
  symbol: "Instrument",
  state: "Phase",
  indicative_price: "Indicative price",
  indicative_volume: "Volume",
  surplus: "Surplus",
  surplus_side: "Side",
  reference_price: "Reference",
  opening_price: "Open",
  closing_price: "Close",
};

let latestUpdateNumber = 0;

/** @returns {Promise<void>} */
export async function pollMarket() {
  if (!getElement("main").hidden && !document.hidden) {
    await Promise.all([updateInstruments(), updateSchedule()]);
  }
  setTimeout(pollMarket, POLL_INTERVAL_MS);
}

/** @returns {Promise<void>} */
export async function updateInstruments() {
  const updateNumber = ++latestUpdateNumber;
  const form = new FormData(/** @type {HTMLFormElement} */ (getElement("market-filter")));
  const output = getElement("market-result");
  try {
    const { instruments, state_counts } = await fetchResource("instruments", {
      search: String(form.get("search")).trim(),
      state: String(form.get("state")),
      limit: String(MAX_ROW_COUNT),
    });
    if (updateNumber !== latestUpdateNumber) {
      return;
    }
    getElement("phase-counts").replaceChildren(
      ...STATES.filter((state) => state !== "unknown" || state in state_counts).map((state) =>
        createElement(
          "div",
          "",
          createElement("dt", "", state[0].toUpperCase() + state.slice(1)),
          createElement("dd", "", formatCount(state_counts[state] ?? 0)),
        ),
      ),
    );
    const title =
      instruments.length < MAX_ROW_COUNT ? "Instruments" : `First ${MAX_ROW_COUNT} instruments`;
    const unknownCount = form.get("state") ? (state_counts.unknown ?? 0) : 0;
    const notice =
      unknownCount > 0
        ? ` · the phase of ${formatQuantity(unknownCount, "instrument")} is unknown`
        : "";
    updateTable(output, createTable(title + notice, COLUMNS, instruments.map(createRow)));
  } catch (error) {
    const { message } = /** @type {Error} */ (error);
    getElement("phase-counts").replaceChildren();
    output.replaceChildren(createElement("p", "error", `Phases are unavailable: ${message}`));
  }
}

/** @returns {Promise<void>} */
async function updateSchedule() {
  getElement("schedule").textContent = await fetchResource("schedule").then(
    ({ upcoming: [next] }) =>
      next ? `next: ${next.phase.replace("_", " ")} at ${next.local_time}` : "no schedule",
    () => "the schedule is unavailable",
  );
}

/**
 * @param {Instrument} instrument
 * @returns {Row}
 */
function createRow({ auction, ...fields }) {
  const state = auction && fields.state === "auction" ? `${auction.type} auction` : fields.state;
  return { ...fields, ...auction, state };
}
