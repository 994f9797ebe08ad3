package com.rivanne.load.traffic;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;
import static org.assertj.core.api.Assertions.withinPercentage;

import com.rivanne.load.workload.Flow.IdScheme;
import com.rivanne.load.workload.Flow.Microbursts;
import com.rivanne.load.workload.WorkloadLoader;
import com.rivanne.protocol.ClientOrderId;
import com.rivanne.protocol.FirmSet;
import com.rivanne.protocol.Instrument;
import com.rivanne.protocol.ReferenceData;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class TrafficPlanTest {
  private static final FirmSet FIRMS = FirmSet.ofRange(1, 40_000);
  private static final int INSTRUMENT_COUNT = 2400;

  private final SplittableRandom random = new SplittableRandom(1);

  @Test
  void shouldDrawInstrumentsByZipfAndGiveAQuietOneAThirdOfTheNewsBurst() {
    TrafficPlan plan = createPlan("news", 1);
    int[] countsBefore = countInstruments(plan.getPhases().get(1));
    int[] burstCounts = countInstruments(plan.getPhases().get(plan.getBurstIndex()));

    int hotId =
        IntStream.range(0, INSTRUMENT_COUNT)
            .filter(id -> burstCounts[id] > 200_000)
            .findAny()
            .orElseThrow();
    assertThat(burstCounts[hotId]).isCloseTo(333_333, withinPercentage(1));
    assertThat(countsBefore[hotId]).isLessThan(100);
    Arrays.sort(countsBefore);
    double harmonicNumber =
        IntStream.rangeClosed(1, INSTRUMENT_COUNT).mapToDouble(rank -> 1.0 / rank).sum();
    for (int rank = 1; rank <= 10; rank++) {
      assertThat(countsBefore[INSTRUMENT_COUNT - rank] / 1e6)
          .isCloseTo(1 / harmonicNumber / rank, withinPercentage(3));
    }
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void shouldGiveRandomIdsToATenthOfTheRequestsAndBalanceTheLoops(long seed) {
    TrafficPlan plan = createPlan("open", seed);
    PhasePlan burst = plan.getPhases().get(plan.getBurstIndex());

    int[] randomIdFirms =
        FIRMS.streamFirms().filter(firm -> burst.getIdScheme(firm) == IdScheme.RANDOM).toArray();
    List<List<FirmSet>> connectionsByLoop = plan.assignFirms(256, 8);

    assertThat(burst.sumRequestShares(FirmSet.of(randomIdFirms))).isCloseTo(0.1, within(0.001));
    assertThat(connectionsByLoop.stream().mapToInt(List::size).sum()).isEqualTo(256);
    for (List<FirmSet> connections : connectionsByLoop) {
      assertThat(connections.stream().mapToDouble(burst::sumRequestShares).sum())
          .isCloseTo(0.125, within(0.005));
    }
  }

  /** A table grows once it is half full, and 10 s of late reports keep 13M orders open. */
  @Test
  void shouldSizeTheRequestTablesForLateReportsWithinAQuarterOfTheHeap() {
    TrafficPlan plan = createPlan("open", 1);

    assertThat(sumTableCapacities(plan, 30L << 30) / 2).isGreaterThan(13_000_000 + 1_000_000);
    assertThat(sumTableCapacities(plan, 4L << 30) * RequestTable.RECORD_BYTES)
        .isLessThanOrEqualTo(1L << 30);
  }

  @Test
  void shouldKeepTheMeanRateWithMicrobursts() {
    ArrivalSchedule schedule =
        new ArrivalSchedule(0, 1_000_000_000, 100_000, new Microbursts(100, 10, 9), random);
    int insideCount = 0;
    int outsideCount = 0;

    for (; schedule.hasArrival(); schedule.advanceArrival()) {
      if (schedule.getNextNs() % 100_000_000 < 10_000_000) {
        insideCount++;
      } else {
        outsideCount++;
      }
    }

    assertThat(insideCount).isCloseTo(50_000, withinPercentage(2));
    assertThat(outsideCount).isCloseTo(50_000, withinPercentage(2));
  }

  @ParameterizedTest
  @CsvSource({"SEQUENTIAL,true", "TIMESTAMP,true", "PREFIXED,true", "RANDOM,false", "TEXT,false"})
  void shouldRecognizeOnlyTheIdsOfTheSameRun(IdScheme scheme, boolean isRising) {
    List<ClientOrderId> ids = new ArrayList<>();
    for (long firstEpoch : new long[] {10, 20}) {
      RequestKeys keys = new RequestKeys(7);
      keys.setFirstEpoch(firstEpoch);
      List<ClientOrderId> earlierIds = List.copyOf(ids);
      for (int count = 0; count < 400; count++) {
        long key = keys.issueKey(RequestKeys.packSender(7, scheme), keys.getLastCounter() + 1);
        ids.add(new ClientOrderId());
        keys.formatId(key, ids.getLast());
        assertThat(keys.parseId(7, ids.getLast())).isEqualTo(key);
      }
      assertThat(earlierIds).allMatch(id -> keys.parseId(7, id) == RequestKeys.NONE);
    }

    assertThat(ids).doesNotHaveDuplicates();
    assertThat(ids.equals(ids.stream().sorted().toList())).isEqualTo(isRising);
  }

  private static long sumTableCapacities(TrafficPlan plan, long maxHeapBytes) {
    return plan.assignFirms(256, 5).stream()
        .map(sets -> FirmSet.of(sets.stream().flatMapToInt(FirmSet::streamFirms).toArray()))
        .mapToLong(firms -> RequestTracker.estimateTableCapacity(plan, firms, maxHeapBytes))
        .sum();
  }

  private static TrafficPlan createPlan(String workloadName, long seed) {
    List<Instrument> instruments =
        IntStream.range(0, INSTRUMENT_COUNT)
            .mapToObj(id -> new Instrument(id, "S" + id, 100, id % 64))
            .toList();
    return new TrafficPlan(
        WorkloadLoader.loadWorkload(workloadName),
        FIRMS,
        new ReferenceData(64, instruments),
        new SplittableRandom(seed));
  }

  private int[] countInstruments(PhasePlan phase) {
    int[] counts = new int[INSTRUMENT_COUNT];
    for (int draw = 0; draw < 1_000_000; draw++) {
      counts[phase.getInstruments().drawValue(random)]++;
    }
    return counts;
  }
}
