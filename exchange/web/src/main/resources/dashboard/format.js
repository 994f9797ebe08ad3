const WHOLE = new Intl.NumberFormat("en-US", { maximumFractionDigits: 0 });
const COMPACT = new Intl.NumberFormat("en-US", { notation: "compact" });
const TWO_DIGITS = new Intl.NumberFormat("en-US", { maximumSignificantDigits: 2 });
const MAX_LISTED_SHARDS = 4;

/**
 * @param {number | null} value
 * @returns {string}
 */
export function formatCount(value) {
  return value === null ? "–" : WHOLE.format(value);
}

/**
 * @param {number} value
 * @returns {string} such as 1.2M
 */
export function formatCompact(value) {
  return COMPACT.format(Math.round(value));
}

/**
 * @param {number | null} latencyMs
 * @returns {string}
 */
export function formatLatency(latencyMs) {
  if (latencyMs === null) {
    return "–";
  }
  return latencyMs < 1000
    ? `${TWO_DIGITS.format(latencyMs)} ms`
    : `${TWO_DIGITS.format(latencyMs / 1000)} s`;
}

/**
 * Works on the text, because a JavaScript number would round a large amount.
 *
 * @param {string} decimal
 * @returns {string}
 */
export function groupDigits(decimal) {
  return decimal.replace(/\d+/, (digits) => WHOLE.format(BigInt(digits)));
}

/**
 * @param {number | null} count
 * @param {string} noun
 * @returns {string} such as "1 shard" or "2 shards"
 */
export function formatQuantity(count, noun) {
  return `${formatCount(count)} ${noun}${count === 1 ? "" : "s"}`;
}

/**
 * @param {number[]} shards
 * @returns {string} their numbers or, for a long list, their count
 */
export function formatShards(shards) {
  return shards.length > MAX_LISTED_SHARDS
    ? formatQuantity(shards.length, "shard")
    : `shard${shards.length === 1 ? "" : "s"} ${shards.join(", ")}`;
}
