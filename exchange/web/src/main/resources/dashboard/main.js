// Signs in, and polls the gateway.

import { ApiError, fetchResource, getToken, setToken } from "./api.js";
import { ClusterView, renderHealth, renderProblems } from "./cluster.js";
import { pollCredit } from "./credit.js";
import { getElement, handleSubmit } from "./dom.js";
import { formatQuantity } from "./format.js";
import { runLookup } from "./lookup.js";
import { pollMarket, updateInstruments } from "./market.js";

const POLL_INTERVAL_MS = 1000;
const FORBIDDEN = 403;
const GATEWAY_REMEDY =
  "The data below is stale. This page retries by itself; another gateway's address works too.";

const view = new ClusterView();
const main = getElement("main");

/** @returns {Promise<void>} */
async function pollGateway() {
  try {
    await (main.classList.contains("firm-view") ? updateFirmView() : updateClusterView());
    main.classList.remove("stale");
  } catch (error) {
    if (error instanceof ApiError && error.isTokenRefused) {
      setToken("");
      showPage(false);
      getElement("lookup-result").replaceChildren();
      getElement("market-result").replaceChildren();
      getElement("credit-result").replaceChildren();
      getElement("sign-in-error").textContent = error.message;
      return;
    }
    const { message } = /** @type {Error} */ (error);
    showPage(true);
    main.classList.add("stale");
    renderHealth("down", message);
    renderProblems([`${message}. ${GATEWAY_REMEDY}`]);
  }
  setTimeout(pollGateway, POLL_INTERVAL_MS);
}

/** @returns {Promise<void>} */
async function updateClusterView() {
  try {
    const status = await fetchResource("status");
    showPage(true);
    view.renderStatus(status);
  } catch (error) {
    if (!(error instanceof ApiError && error.statusCode === FORBIDDEN)) {
      throw error;
    }
    main.classList.add("firm-view");
    await updateFirmView();
  }
}

/**
 * A firm's credential may not read the status, so it gets only the lookup, the market and its credit.
 *
 * @returns {Promise<void>}
 */
async function updateFirmView() {
  const { name, firms } = await fetchResource("credential");
  showPage(true);
  const problems = await findOutages();
  renderHealth(problems.length > 0 ? "down" : "up", problems.length > 0 ? "Outage" : "Connected");
  renderProblems(problems);
  getElement("summary").textContent = `${name} · firms ${firms}`;
}

/** @returns {Promise<string[]>} what a firm's credential can tell of the shards and the ledger */
async function findOutages() {
  const [shardProblems, ledgerProblems] = await Promise.all([
    fetchResource("instruments", { limit: "1" }).then(
      ({ state_counts: { unknown } }) =>
        unknown > 0
          ? [`The shards of ${formatQuantity(unknown, "instrument")} do not answer.`]
          : [],
      (error) => [`The shards do not answer: ${error.message}`],
    ),
    fetchResource("schedule").then(
      () => [],
      (error) => [`The ledger does not answer: ${error.message}`],
    ),
  ]);
  return [...shardProblems, ...ledgerProblems];
}

/** @param {boolean} signedIn */
function showPage(signedIn) {
  getElement("sign-in").hidden = signedIn;
  for (const id of ["main", "summary", "sign-out"]) {
    getElement(id).hidden = !signedIn;
  }
  if (!signedIn) {
    getElement("health").hidden = true;
    document.title = "Rivanne";
  }
}

/** @param {string} token */
function restartWithToken(token) {
  setToken(token);
  location.reload();
}

const linkedToken = new URLSearchParams(location.hash.slice(1)).get("token");
if (linkedToken !== null) {
  setToken(linkedToken);
  history.replaceState(null, "", location.pathname);
}
addEventListener("hashchange", () => location.reload());
addEventListener("resize", () => view.resizeCharts());
getElement("sign-out").addEventListener("click", () => restartWithToken(""));
handleSubmit("sign-in", ({ token }) => restartWithToken(token.trim()));
handleSubmit("lookup", runLookup);
handleSubmit("market-filter", updateInstruments);
getElement("market-filter").addEventListener("input", updateInstruments);
if (getToken() === "") {
  showPage(false);
} else {
  await pollGateway();
  await Promise.all([pollMarket(), pollCredit()]);
}
