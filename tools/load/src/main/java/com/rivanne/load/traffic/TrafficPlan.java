package com.rivanne.load.traffic;

import com.rivanne.load.workload.FirmOptions;
import com.rivanne.load.workload.Phase;
import com.rivanne.load.workload.Workload;
import com.rivanne.protocol.FirmSet;
import com.rivanne.protocol.ReferenceData;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;

/**
 * A workload bound to a venue's firms and instruments, whose ranks the seed shuffles. Phase 0 fills
 * the books, and the workload's phases follow. Immutable and shared by all event loops.
 */
public final class TrafficPlan {
  private static final double FILLING_RATE = 200_000;
  private static final double INITIAL_MID_TICKS = 10_000;

  private final ReferenceData referenceData;
  private final int[] firms;
  private final FirmOptions firmOptions;
  private final List<PhasePlan> phases = new ArrayList<>();
  private final int burstIndex;
  private final int hotInstrumentId;

  public TrafficPlan(
      Workload workload, FirmSet firmSet, ReferenceData referenceData, SplittableRandom random) {
    this.referenceData = referenceData;
    this.firmOptions = workload.firmOptions();
    this.firms = firmSet.streamFirms().toArray();
    this.burstIndex = workload.findBurstIndex() + 1;
    PhasePlan.Ranks ranks =
        new PhasePlan.Ranks(
            shuffleValues(firmSet.streamFirms(), random),
            shuffleValues(IntStream.range(0, referenceData.getInstruments().size()), random));
    hotInstrumentId = ranks.instruments()[ranks.instruments().length - 1];
    Phase filling =
        new Phase(
            "filling",
            workload.restingOrders() / FILLING_RATE,
            1,
            workload.phases().getFirst().flow().createFillingFlow());
    double midTicks = INITIAL_MID_TICKS;
    phases.add(
        new PhasePlan(filling, FILLING_RATE, midTicks, workload.auctionOverlapTicks(), ranks));
    for (Phase phase : workload.phases()) {
      phases.add(new PhasePlan(phase, workload.rate() * phase.rateFactor(), midTicks, 0, ranks));
      midTicks += phase.flow().prices().trendTicksPerS() * phase.durationS();
    }
  }

  public ReferenceData getReferenceData() {
    return referenceData;
  }

  public List<PhasePlan> getPhases() {
    return Collections.unmodifiableList(phases);
  }

  public FirmOptions getFirmOptions() {
    return firmOptions;
  }

  public int getBurstIndex() {
    return burstIndex;
  }

  /** Returns the least active instrument, which gets each phase's hot instrument share. */
  public int getHotInstrumentId() {
    return hotInstrumentId;
  }

  public int getHotShard() {
    return referenceData.getInstruments().get(hotInstrumentId).shard();
  }

  public boolean hasOpeningAuction() {
    return phases.getFirst().getOverlapTicks() > 0;
  }

  public int getHighestFirm() {
    return firms[firms.length - 1];
  }

  /**
   * Splits the firms evenly over connections, and the connections over event loops by their load in
   * the burst phase. Returns the firms of each connection of each loop that has any.
   */
  public List<List<FirmSet>> assignFirms(int connectionCount, int loopCount) {
    List<FirmSet> connections = splitFirms(Math.min(connectionCount, firms.length));
    PhasePlan burst = phases.get(burstIndex);
    connections.sort(Comparator.comparingDouble(burst::sumRequestShares).reversed());
    List<List<FirmSet>> connectionsByLoop = new ArrayList<>();
    List<Double> shareByLoop = new ArrayList<>();
    for (FirmSet connection : connections) {
      if (connectionsByLoop.size() < loopCount) {
        connectionsByLoop.add(new ArrayList<>());
        shareByLoop.add(0.0);
      }
      int loopIndex = shareByLoop.lastIndexOf(Collections.min(shareByLoop));
      connectionsByLoop.get(loopIndex).add(connection);
      shareByLoop.set(loopIndex, shareByLoop.get(loopIndex) + burst.sumRequestShares(connection));
    }
    return connectionsByLoop;
  }

  private List<FirmSet> splitFirms(int partCount) {
    List<FirmSet> parts = new ArrayList<>();
    for (long part = 0; part < partCount; part++) {
      int startIndex = (int) (part * firms.length / partCount);
      int endIndex = (int) ((part + 1) * firms.length / partCount);
      parts.add(FirmSet.of(Arrays.copyOfRange(firms, startIndex, endIndex)));
    }
    return parts;
  }

  private static int[] shuffleValues(IntStream values, SplittableRandom random) {
    List<Integer> shuffled = new ArrayList<>(values.boxed().toList());
    Collections.shuffle(shuffled, random);
    return shuffled.stream().mapToInt(Integer::intValue).toArray();
  }
}
