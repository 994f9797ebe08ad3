// Renders the operator's panels.

import { drawChart, MAX_WINDOW_MS } from "./chart.js";
import { createElement, getElement } from "./dom.js";
import { describeChanges } from "./events.js";
import {
  formatCompact,
  formatCount,
  formatLatency,
  formatQuantity,
  formatShards,
} from "./format.js";
import { computeSample, hasAllLeaders, sumValues } from "./rates.js";

/** @import {ClusterNode, Status} from "./api.js" */
/** @import {Sample} from "./rates.js" */

const MAX_LAG_EPOCHS = 100;
const MAX_EVENT_COUNT = 200;
// From green to violet, because red and amber mark problems.
const FIRST_HUE = 170;
const HUE_RANGE = 150;

export class ClusterView {
  /** @type {Status | undefined} */
  #previous;
  /** @type {Sample[]} */
  #samples = [];

  /** @param {Status} status */
  renderStatus(status) {
    const previous = this.#previous;
    this.#previous = status;
    if (previous === undefined) {
      addEvents(status, ["monitoring started"]);
    } else if (status.time_ms > previous.time_ms) {
      this.#samples = this.#samples.filter(
        ({ timeMs }) => timeMs > status.time_ms - MAX_WINDOW_MS && timeMs < status.time_ms,
      );
      this.#samples.push(computeSample(previous, status));
      renderCharts(this.#samples);
      addEvents(status, describeChanges(previous, status));
    }
    const hues = assignHues(status.nodes);
    renderSummary(status);
    renderShards(status, hues, this.#samples.at(-1)?.shardRequestRates ?? []);
    // Nodes with a problem come first, because a long list scrolls.
    const nodes = status.nodes.toSorted(
      (left, right) => Number(left.state === "up") - Number(right.state === "up"),
    );
    getElement("nodes").replaceChildren(...nodes.map((node) => createNodeRow(status, hues, node)));
  }

  resizeCharts() {
    if (this.#samples.length > 0) {
      renderCharts(this.#samples);
    }
  }
}

/**
 * @param {"up" | "degraded" | "down"} state
 * @param {string} text
 */
export function renderHealth(state, text) {
  const health = getElement("health");
  // A screen reader announces every assignment.
  if (health.textContent !== text) {
    health.hidden = false;
    health.dataset.state = state;
    health.textContent = text;
    document.title = `${text} · Rivanne`;
  }
}

/** @param {string[]} problems */
export function renderProblems(problems) {
  const list = getElement("problems");
  getElement("problem-panel").hidden = problems.length === 0;
  // Replacing equal items would clear the selection of a command that the user is copying.
  if (list.textContent !== problems.join("")) {
    list.replaceChildren(...problems.map((problem) => createElement("li", "", problem)));
  }
}

/** @param {Status} status */
function renderSummary(status) {
  if (status.settlement_stalled) {
    renderHealth("down", "Settlement stalled");
  } else if (status.problems.length > 0) {
    renderHealth("degraded", formatQuantity(status.problems.length, "problem"));
  } else {
    renderHealth("up", "Healthy");
  }
  const upCount = status.nodes.filter((node) => node.state === "up").length;
  // The count of a shard without a leader can be too low.
  const fillCount = hasAllLeaders(status)
    ? sumValues(status.shards.map((shard) => shard.fill_count))
    : null;
  getElement("summary").textContent =
    `${upCount} of ${status.nodes.length} nodes up · ${formatQuantity(fillCount, "fill")} · ${formatTime(status)}`;
  getElement("lag").textContent =
    status.lag_epochs === null ? "stalled" : formatCount(status.lag_epochs);
  getElement("settled-epoch").textContent = formatCount(status.settled_epoch || null);
  renderProblems(status.problems);
}

/** @param {Sample[]} samples */
function renderCharts(samples) {
  const latest = samples[samples.length - 1];
  getElement("request-rate").textContent = formatCount(latest.requestRate);
  getElement("fill-rate").textContent = formatCount(latest.fillRate);
  getElement("refusal-rate").textContent = formatCount(latest.refusalRate);
  getElement("latency-p50").textContent = formatLatency(latest.p50Ms);
  getElement("latency-p99").textContent = formatLatency(latest.p99Ms);
  drawChart(
    getElement("rate-chart"),
    samples,
    ["requestRate", "fillRate", "refusalRate"],
    formatCompact,
  );
  drawChart(getElement("latency-chart"), samples, ["p99Ms", "p50Ms"], formatLatency);
  drawChart(getElement("lag-chart"), samples, ["lagEpochs"], formatCount, MAX_LAG_EPOCHS);
}

/**
 * @param {Status} status
 * @param {Map<string | null, number>} hues
 * @param {number[]} requestRates by shard
 */
function renderShards(status, hues, requestRates) {
  const grid = getElement("shards");
  const maxRate = Math.max(1, ...requestRates);
  for (const { shard, leader, replicas, term, open_epoch } of status.shards) {
    // Cells are reused, so that a tooltip survives an update.
    const cell = /** @type {HTMLElement} */ (
      grid.children[shard] ?? grid.appendChild(createElement("li", ""))
    );
    const rate = requestRates[shard] ?? 0;
    cell.classList.toggle("leaderless", leader === null);
    cell.classList.toggle("blocking", status.blocking_shards.includes(shard));
    cell.style.setProperty("--hue", String(hues.get(leader) ?? 0));
    cell.style.setProperty("--load", `${(100 * rate) / maxRate}%`);
    cell.title = [
      `Shard ${shard}`,
      `Leader: ${leader ?? "none"}, term ${term}`,
      `Replicas: ${replicas.join(", ")}`,
      `Open epoch: ${open_epoch}`,
    ].join("\n");
    cell.replaceChildren(
      createElement("b", "", String(shard)),
      createElement("small", "", leader === null ? "none" : abbreviateName(leader)),
      shard < requestRates.length ? formatCompact(rate) : formatCount(null),
    );
  }
  getElement("blocking").textContent =
    status.blocking_shards.length === 0
      ? ""
      : `Settlement waits for ${formatShards(status.blocking_shards)}`;
}

/**
 * @param {Status} status
 * @param {Map<string | null, number>} hues
 * @param {ClusterNode} node
 * @returns {HTMLElement}
 */
function createNodeRow(status, hues, node) {
  const badge = createElement("b", node.role, abbreviateName(node.name));
  badge.style.setProperty("--hue", String(hues.get(node.name) ?? 0));
  const state = createElement("span", "", node.state);
  state.dataset.state = node.state;
  return createElement(
    "li",
    "",
    badge,
    node.name,
    createElement("small", "", describeWork(status, node)),
    state,
  );
}

/**
 * @param {Status} status
 * @param {ClusterNode} node
 * @returns {string}
 */
function describeWork(status, { name, role, state }) {
  if (state === "down") {
    return "";
  }
  switch (role) {
    case "matching":
      return `leads ${formatQuantity(status.shards.filter((shard) => shard.leader === name).length, "shard")}`;
    case "ledger":
      return status.ledger_leader === name ? "leader" : "";
    default:
      return formatQuantity(
        status.gateways.find((gateway) => gateway.name === name)?.session_count ?? 0,
        "session",
      );
  }
}

/**
 * @param {Status} status
 * @param {string[]} events
 */
function addEvents(status, events) {
  const list = getElement("events");
  list.prepend(
    ...events.map((event) =>
      createElement("li", "", createElement("time", "", formatTime(status)), event),
    ),
  );
  while (list.children.length > MAX_EVENT_COUNT) {
    list.lastElementChild?.remove();
  }
}

/**
 * @param {ClusterNode[]} nodes
 * @returns {Map<string | null, number>} a hue for the name of each matching node
 */
function assignHues(nodes) {
  const matchingNodes = nodes.filter((node) => node.role === "matching");
  const step = HUE_RANGE / Math.max(1, matchingNodes.length - 1);
  return new Map(matchingNodes.map((node, index) => [node.name, FIRST_HUE + step * index]));
}

/**
 * @param {string} name
 * @returns {string} such as M2 for matching-2
 */
function abbreviateName(name) {
  return name[0].toUpperCase() + (name.match(/\d{1,3}$/)?.[0] ?? name.slice(1).slice(-2));
}

/**
 * @param {Status} status
 * @returns {string}
 */
function formatTime(status) {
  return `${new Date(status.time_ms).toLocaleTimeString("en-GB", { timeZone: "UTC" })} UTC`;
}
