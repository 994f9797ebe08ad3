import assert from "node:assert/strict";
import { test } from "node:test";
import { groupDigits } from "../../main/resources/dashboard/format.js";
import { computeSample } from "../../main/resources/dashboard/rates.js";

function createStatus(timeMs, processId, latencyCounts, fillCount) {
  return {
    time_ms: timeMs,
    settled_epoch: 9,
    lag_epochs: 2,
    shards: [{ leader: "matching-1", fill_count: fillCount }],
    latency_bounds_us: [1000, 3000],
    gateways: [
      {
        name: "gateway-1",
        process_id: processId,
        request_counts: [latencyCounts[0] + latencyCounts[1]],
        refusal_counts: {},
        latency_counts: latencyCounts,
      },
    ],
  };
}

test("derives rates and quantiles from the increase of the counters", () => {
  const sample = computeSample(
    createStatus(0, 7, [500, 0, 0], 10),
    createStatus(2000, 7, [550, 50, 0], 70),
  );

  assert.deepEqual(
    [sample.requestRate, sample.fillRate, sample.p50Ms, sample.p99Ms],
    [50, 30, 1, 2.96],
  );
});

test("ignores the counters of a gateway that has restarted", () => {
  const sample = computeSample(
    createStatus(0, 7, [500, 0, 0], 10),
    createStatus(1000, 8, [900, 0, 0], 10),
  );

  assert.deepEqual([sample.requestRate, sample.p99Ms], [null, null]);
});

test("has no fill rate while a shard replays its log without a leader", () => {
  const replaying = createStatus(0, 7, [0, 0, 0], 10);
  replaying.shards[0].leader = null;

  assert.equal(computeSample(replaying, createStatus(1000, 7, [0, 0, 0], 160_000)).fillRate, null);
});

test("leaves a gap in every series after an unobserved interval", () => {
  const { timeMs, shardRequestRates, ...series } = computeSample(
    createStatus(0, 7, [500, 0, 0], 10),
    createStatus(30_000, 7, [900, 0, 0], 70),
  );

  assert.deepEqual([...new Set(Object.values(series))], [null]);
});

test("groups the digits of an amount without rounding it", () => {
  assert.equal(groupDigits("-12345678901234567891.0001"), "-12,345,678,901,234,567,891.0001");
});

test("has no total if a shard or a gateway is missing from it", () => {
  const [previous, current] = [0, 1000].map((timeMs) => createStatus(timeMs, 7, [0, 0, 0], 10));
  previous.shards.push({ leader: "matching-2", fill_count: 5 });
  current.shards.push({ leader: null, fill_count: 0 });
  previous.gateways.push({ ...previous.gateways[0], name: "gateway-2" });

  const sample = computeSample(previous, current);

  assert.deepEqual([sample.fillRate, sample.requestRate], [null, null]);
});
