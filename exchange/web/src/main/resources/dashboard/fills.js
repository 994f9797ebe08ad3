// Finds a firm's latest fills, busts and splits through an API that pages only forward.

/** @import {Resources, Row} from "./api.js" */

/**
 * @typedef {(parameters: Record<string, string>) => Promise<Resources["fills"]>} PageReader
 *
 * @typedef {object} LatestFills
 * @property {Row[]} fills newest first; no later fill is missing unless the search timed out
 * @property {number | null} timeoutEpoch if the search timed out, the last epoch that it left unread
 */

export const MAX_FILL_COUNT = 100;

// Unsettled fills are at most 101 epochs ahead, and settlement advances during the search.
const UNSETTLED_EPOCH_COUNT = 200;
// Shards trade in different epochs at the same time, at most this far apart.
const MAX_EPOCH_SKEW = 101;
const INITIAL_SETTLED_EPOCH_COUNT = 10;
const GROWTH_FACTOR = 4;
const SEARCH_TIMEOUT_MS = 20_000;

/**
 * Reads ranges of epochs backward. They grow while fills are sparse, and once a range has too many,
 * the search bisects it.
 *
 * @param {PageReader} readPage
 * @param {number} firstEpoch the first that is not archived
 * @param {number} settledEpoch
 * @param {number} timeoutMs
 * @returns {Promise<LatestFills>}
 */
export async function findLatestFills(
  readPage,
  firstEpoch,
  settledEpoch,
  timeoutMs = SEARCH_TIMEOUT_MS,
) {
  const deadlineMs = Date.now() + timeoutMs;
  /** @type {Row[]} */
  let fills = [];
  let toEpoch = settledEpoch + UNSETTLED_EPOCH_COUNT;
  let fromEpoch = Math.max(firstEpoch, settledEpoch - INITIAL_SETTLED_EPOCH_COUNT);
  // The epochs from this one on are known to have enough fills.
  let sufficientEpoch = 0;
  while (fills.length < MAX_FILL_COUNT && toEpoch >= firstEpoch) {
    const range = await readRange(readPage, fromEpoch, toEpoch, deadlineMs, fromEpoch < toEpoch);
    if (range.isComplete) {
      fills = selectLatest([...fills, ...range.fills]);
      toEpoch = fromEpoch - 1;
    } else if (Date.now() >= deadlineMs) {
      return { fills, timeoutEpoch: toEpoch };
    } else {
      sufficientEpoch = fromEpoch;
    }
    fromEpoch =
      sufficientEpoch > 0
        ? Math.ceil((sufficientEpoch + toEpoch) / 2)
        : Math.max(firstEpoch, settledEpoch - GROWTH_FACTOR * (settledEpoch - toEpoch));
  }
  if (toEpoch < firstEpoch) {
    return { fills, timeoutEpoch: null };
  }
  fromEpoch = Math.max(firstEpoch, toEpoch - MAX_EPOCH_SKEW);
  const earlier = await readRange(readPage, fromEpoch, toEpoch, deadlineMs, false);
  return {
    fills: selectLatest([...fills, ...earlier.fills]),
    timeoutEpoch: earlier.isComplete ? null : toEpoch,
  };
}

/**
 * @param {Row[]} fills those with equal times and epochs keep their order
 * @returns {Row[]} newest first
 */
function selectLatest(fills) {
  // A split has no time, so it takes that of the latest fill up to its epoch.
  return fills
    .map((row) => ({
      row,
      time:
        row.event === "split" ? findLatestTime(fills, Number(row.epoch)) : String(row.time ?? ""),
    }))
    .sort(
      (left, right) =>
        right.time.localeCompare(left.time) || Number(right.row.epoch) - Number(left.row.epoch),
    )
    .slice(0, MAX_FILL_COUNT)
    .map(({ row }) => row);
}

/**
 * @param {Row[]} fills
 * @param {number} lastEpoch
 * @returns {string} empty if no fill up to that epoch has a time
 */
function findLatestTime(fills, lastEpoch) {
  const times = fills
    .filter((fill) => Number(fill.epoch) <= lastEpoch)
    .map((fill) => String(fill.time ?? ""));
  return times.sort().at(-1) ?? "";
}

/**
 * Stops early at the deadline, or if a range that can be split has more fills than are needed.
 *
 * @param {PageReader} readPage
 * @param {number} fromEpoch
 * @param {number} toEpoch
 * @param {number} deadlineMs
 * @param {boolean} canSplit
 * @returns {Promise<{fills: Row[], isComplete: boolean}>} the latest fills, newest first
 */
async function readRange(readPage, fromEpoch, toEpoch, deadlineMs, canSplit) {
  /** @type {Row[]} */
  let fills = [];
  let cursor = "";
  while (Date.now() < deadlineMs && (!canSplit || fills.length < MAX_FILL_COUNT)) {
    const page = await readPage({
      from_epoch: String(fromEpoch),
      to_epoch: String(toEpoch),
      cursor,
    });
    const corrections = [
      ...page.busts.map((bust) => ({ ...bust, event: "bust", quantity: -Number(bust.quantity) })),
      ...page.splits.map((split) => ({ ...split, event: "split", quantity: split.change })),
    ];
    fills = selectLatest([...corrections.toReversed(), ...page.fills.toReversed(), ...fills]);
    if (!page.has_more) {
      return { fills, isComplete: true };
    }
    cursor = page.next_cursor;
  }
  return { fills, isComplete: false };
}
