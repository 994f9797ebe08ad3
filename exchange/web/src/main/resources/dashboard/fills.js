// Finds a firm's latest fills through an API that pages only forward.

/** @import {Resources, Row} from "./api.js" */

/**
 * @typedef {(parameters: Record<string, string>) => Promise<Resources["fills"]>} PageReader
 *
 * @typedef {object} LatestFills
 * @property {Row[]} fills newest first, with no later fill missing
 * @property {number | null} timeoutEpoch if the search timed out, the last epoch that it left unread
 */

const MAX_FILL_COUNT = 100;

// Unsettled fills are at most 101 epochs ahead, and settlement advances during the search.
const UNSETTLED_EPOCH_COUNT = 200;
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
  const fills = [];
  let toEpoch = settledEpoch + UNSETTLED_EPOCH_COUNT;
  let fromEpoch = Math.max(firstEpoch, settledEpoch - INITIAL_SETTLED_EPOCH_COUNT);
  // The epochs from this one on are known to have enough fills.
  let sufficientEpoch = 0;
  while (fills.length < MAX_FILL_COUNT && toEpoch >= firstEpoch) {
    const range = await readRange(readPage, fromEpoch, toEpoch, deadlineMs);
    if (range.isComplete) {
      fills.push(...range.fills.slice(-MAX_FILL_COUNT).reverse());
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
  return { fills: fills.slice(0, MAX_FILL_COUNT), timeoutEpoch: null };
}

/**
 * Stops early at the deadline, or if a range that can be split has more fills than are needed.
 *
 * @param {PageReader} readPage
 * @param {number} fromEpoch
 * @param {number} toEpoch
 * @param {number} deadlineMs
 * @returns {Promise<{fills: Row[], isComplete: boolean}>} fills in epoch order
 */
async function readRange(readPage, fromEpoch, toEpoch, deadlineMs) {
  /** @type {Row[]} */
  let fills = [];
  let cursor = "";
  while (Date.now() < deadlineMs && (fromEpoch === toEpoch || fills.length < MAX_FILL_COUNT)) {
    const page = await readPage({
      from_epoch: String(fromEpoch),
      to_epoch: String(toEpoch),
      cursor,
    });
    fills = fills.concat(page.fills);
    if (!page.has_more) {
      return {
        fills: fills.sort((left, right) => Number(left.epoch) - Number(right.epoch)),
        isComplete: true,
      };
    }
    cursor = page.next_cursor;
  }
  return { fills, isComplete: false };
}
