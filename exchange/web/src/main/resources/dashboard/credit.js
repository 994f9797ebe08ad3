// Lists the firms that use more than 80% of a credit limit.

import { fetchResource } from "./api.js";
import { createElement, getElement } from "./dom.js";
import { formatQuantity, formatShards } from "./format.js";
import { createTable, updateTable } from "./table.js";

const POLL_INTERVAL_MS = 2000;
const COLUMNS = {
  firm: "Firm",
  used_percent: "Used (%)",
  gross_exposure: "Gross exposure",
  max_gross_exposure: "Gross limit",
  net_exposure: "Net exposure",
  max_net_exposure: "Net limit",
};

/** @returns {Promise<void>} */
export async function pollCredit() {
  if (!getElement("main").hidden && !document.hidden) {
    await updateWarnings();
  }
  setTimeout(pollCredit, POLL_INTERVAL_MS);
}

/** @returns {Promise<void>} */
async function updateWarnings() {
  const output = getElement("credit-result");
  try {
    const { firms, firm_count, stale_shards } = await fetchResource("credit/warnings");
    const title = [
      `${formatQuantity(firm_count, "firm")} above 80% of a limit`,
      firms.length < firm_count ? `the highest ${firms.length}` : "",
      stale_shards.length > 0 ? `outdated on ${formatShards(stale_shards)}` : "",
    ];
    updateTable(output, createTable(title.filter(Boolean).join(" · "), COLUMNS, firms));
  } catch (error) {
    const { message } = /** @type {Error} */ (error);
    output.replaceChildren(createElement("p", "error", `Credit usage is unavailable: ${message}`));
  }
}
