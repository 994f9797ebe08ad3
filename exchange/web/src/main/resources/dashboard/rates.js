// Derives rates and latencies from the cumulative counters of two statuses.

/** @import {Gateway, Status} from "./api.js" */

/**
 * @typedef {object} Sample
 * @property {number} timeMs
 * @property {number | null} requestRate null unless the same gateway processes answered both times
 * @property {number | null} fillRate null unless every shard had a leader both times
 * @property {number | null} refusalRate
 * @property {number[]} shardRequestRates
 * @property {number | null} p50Ms null if no request was answered
 * @property {number | null} p99Ms
 * @property {number | null} lagEpochs null if no shard has a leader
 */

// Exceeds the poll interval plus the gateway's timeout for a silent node.
const MAX_INTERVAL_MS = 4_000;

/**
 * @param {Status} previous
 * @param {Status} current
 * @returns {Sample}
 */
export function computeSample(previous, current) {
  const intervalMs = current.time_ms - previous.time_ms;
  const seconds = intervalMs / 1000;
  const computeRate = (/** @type {number[]} */ counts) =>
    counts.length === 0 ? null : sumValues(counts) / seconds;
  if (intervalMs > MAX_INTERVAL_MS) {
    // The average over an unobserved interval is not a current value.
    return {
      timeMs: current.time_ms,
      requestRate: null,
      fillRate: null,
      refusalRate: null,
      shardRequestRates: [],
      p50Ms: null,
      p99Ms: null,
      lagEpochs: null,
    };
  }
  const requestCounts = sumIncreases(previous, current, (gateway) => gateway.request_counts);
  const refusalCounts = sumIncreases(previous, current, (gateway) =>
    Object.values(gateway.refusal_counts),
  );
  const latencyCounts = sumIncreases(previous, current, (gateway) => gateway.latency_counts);
  // Without a leader, the count can come from a replica that is replaying old fills.
  const fillCounts =
    hasAllLeaders(previous) && hasAllLeaders(current)
      ? current.shards.map((shard, index) =>
          Math.max(0, shard.fill_count - previous.shards[index].fill_count),
        )
      : [];
  return {
    timeMs: current.time_ms,
    requestRate: computeRate(requestCounts),
    fillRate: computeRate(fillCounts),
    refusalRate: requestCounts.length === 0 ? null : sumValues(refusalCounts) / seconds,
    shardRequestRates: requestCounts.map((count) => count / seconds),
    p50Ms: estimateQuantileMs(0.5, latencyCounts, current.latency_bounds_us),
    p99Ms: estimateQuantileMs(0.99, latencyCounts, current.latency_bounds_us),
    lagEpochs: current.lag_epochs,
  };
}

/**
 * @param {Status} status
 * @returns {boolean}
 */
export function hasAllLeaders(status) {
  return status.shards.every((shard) => shard.leader !== null);
}

/**
 * Interpolates linearly within a bucket, as Prometheus does.
 *
 * @param {number} quantile
 * @param {number[]} counts one more than there are bounds
 * @param {number[]} boundsUs
 * @returns {number | null}
 */
function estimateQuantileMs(quantile, counts, boundsUs) {
  let rank = quantile * sumValues(counts);
  for (const [index, count] of counts.entries()) {
    if (count > 0 && rank <= count) {
      const lowerUs = boundsUs[index - 1] ?? 0;
      const upperUs = boundsUs[index] ?? lowerUs;
      return (lowerUs + ((upperUs - lowerUs) * rank) / count) / 1000;
    }
    rank -= count;
  }
  return null;
}

/**
 * Adds up, by index, how far the counters have risen. Empty if a process answered only once.
 *
 * @param {Status} previous
 * @param {Status} current
 * @param {(gateway: Gateway) => number[]} getCounts
 * @returns {number[]}
 */
function sumIncreases(previous, current, getCounts) {
  /** @type {number[]} */
  const totals = [];
  if (previous.gateways.length !== current.gateways.length) {
    return [];
  }
  for (const gateway of current.gateways) {
    const earlier = previous.gateways.find(
      (other) => other.name === gateway.name && other.process_id === gateway.process_id,
    );
    if (earlier === undefined) {
      return [];
    }
    const earlierCounts = getCounts(earlier);
    for (const [index, count] of getCounts(gateway).entries()) {
      totals[index] = (totals[index] ?? 0) + Math.max(0, count - earlierCounts[index]);
    }
  }
  return totals;
}

/**
 * @param {number[]} values
 * @returns {number}
 */
export function sumValues(values) {
  return values.reduce((total, value) => total + value, 0);
}
