import assert from "node:assert/strict";
import { test } from "node:test";
import { findLatestFills } from "../../main/resources/dashboard/fills.js";

const SETTLED_EPOCH = 500_000;

function createFills(firstEpoch, epochCount, fillsPerEpoch) {
  return Array.from({ length: epochCount * fillsPerEpoch }, (_, sequence) => ({
    epoch: firstEpoch + Math.floor(sequence / fillsPerEpoch),
    sequence,
  }));
}

function createPageReader(allFills, pageSize) {
  return async ({ from_epoch, to_epoch, cursor }) => {
    assert.ok(Number(from_epoch) <= Number(to_epoch));
    const fills = allFills.filter(({ epoch }) => epoch >= from_epoch && epoch <= to_epoch);
    const endIndex = Number(cursor) + pageSize;
    return {
      fills: fills.slice(Number(cursor), endIndex),
      busts: [],
      splits: [],
      next_cursor: String(endIndex),
      has_more: endIndex < fills.length,
    };
  };
}

for (const [name, fills, pageSize] of [
  ["a burst that has ended", createFills(SETTLED_EPOCH - 3000, 200, 300), 5000],
  ["an epoch of several pages", createFills(77, 2, 12_000), 5000],
  ["unsettled epochs", createFills(SETTLED_EPOCH - 50, 151, 300), 5000],
  ["short pages", createFills(1, 400, 1), 7],
  ["a firm with few fills", createFills(1, 3, 1), 5000],
  ["a firm without fills", [], 5000],
]) {
  test(`finds the latest fills of ${name}`, async () => {
    assert.deepEqual(await findLatestFills(createPageReader(fills, pageSize), 1, SETTLED_EPOCH), {
      fills: fills.slice(-100).reverse(),
      timeoutEpoch: null,
    });
  });
}

test("lists a bust and a split before their fill, with their signs", async () => {
  const fill = { epoch: 7, quantity: 5, time: "09:00" };
  const bust = { epoch: 9, quantity: 5, time: "09:01" };
  const split = { epoch: 8, change: -2 };
  const page = { fills: [fill], busts: [bust], splits: [split], has_more: false };

  const { fills } = await findLatestFills(async () => page, 1, 9);

  assert.deepEqual(fills, [
    { ...bust, event: "bust", quantity: -5 },
    { ...split, event: "split", quantity: -2 },
    fill,
  ]);
});

test("reports a timeout instead of an empty list", async () => {
  const { timeoutEpoch } = await findLatestFills(createPageReader([], 1), 1, SETTLED_EPOCH, 0);

  assert.ok(timeoutEpoch >= SETTLED_EPOCH);
});

test("selects and orders the fills of several shards by time", async () => {
  // The first shard's fills are newer, although their epoch is earlier or equal.
  const fills = [
    [70, 300],
    [77, 200],
    [77, 100],
  ].flatMap(([epoch, timeMs]) =>
    createFills(epoch, 1, 60).map((fill) => ({
      ...fill,
      time: new Date(timeMs + fill.sequence).toISOString(),
    })),
  );

  const latest = await findLatestFills(createPageReader(fills, 50), 1, SETTLED_EPOCH);

  assert.deepEqual(latest.fills, [...fills.slice(80, 120), ...fills.slice(0, 60)].reverse());
});
