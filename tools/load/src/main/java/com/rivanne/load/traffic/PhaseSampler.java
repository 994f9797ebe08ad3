package com.rivanne.load.traffic;

import com.rivanne.load.workload.Flow;
import com.rivanne.load.workload.Flow.AggressiveType;
import com.rivanne.load.workload.Flow.CancelTarget;
import com.rivanne.load.workload.Flow.RequestKind;
import com.rivanne.protocol.FirmSet;
import com.rivanne.protocol.Side;
import java.util.Arrays;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;

/** Draws the fields of one phase's requests for the firms of one event loop, which owns it. */
final class PhaseSampler {
  private static final long MAX_PRICE_TICKS = 1_000_000;

  private final PhasePlan plan;
  private final Flow flow;
  private final SplittableRandom random;
  private final int[] firms;
  private final double requestShare;
  // Of makers, then of takers.
  private final BufferedSampler[] senders;
  private final BufferedSampler instruments;
  private final BufferedSampler templates;
  private final ExponentialSampler passiveOffsets;
  private final double trendTicksPerNs;
  private final double meanPassiveOffsetTicks;
  private final int aggressiveOffsetTicks;
  private final Flow.Sizes sizes;
  private long startNs;

  PhaseSampler(PhasePlan plan, FirmSet firmSet, SplittableRandom random) {
    this.plan = plan;
    this.flow = plan.getPhase().flow();
    this.random = random;
    firms = firmSet.streamFirms().toArray();
    requestShare = plan.sumRequestShares(firmSet);
    BufferedSampler takers = createFirmSampler(RequestKind.AGGRESSIVE);
    BufferedSampler makers =
        flow.marketMakers().share() == 0 ? takers : createFirmSampler(RequestKind.PASSIVE);
    instruments = new BufferedSampler(plan.getInstruments(), random);
    senders = new BufferedSampler[] {makers, takers};
    templates = createTemplateSampler();
    passiveOffsets = new ExponentialSampler(random);
    trendTicksPerNs = flow.prices().trendTicksPerS() * 1e-9;
    meanPassiveOffsetTicks = flow.prices().meanPassiveOffsetTicks();
    aggressiveOffsetTicks = flow.prices().aggressiveOffsetTicks();
    sizes = flow.sizes();
  }

  Flow getFlow() {
    return flow;
  }

  /** Returns this loop's part of a retry storm. */
  int getStormSize() {
    return (int) Math.round(flow.retries().stormSize() * requestShare);
  }

  /** See {@link RequestKeys#packSender}. */
  int getSender(int firm) {
    return RequestKeys.packSender(firm, plan.getIdScheme(firm));
  }

  ArrivalSchedule startSchedule(long phaseStartNs) {
    startNs = phaseStartNs;
    long endNs = startNs + plan.getPhase().getDurationNs();
    return new ArrivalSchedule(
        startNs, endNs, plan.getRate() * requestShare, flow.microbursts(), random);
  }

  /** See {@link RequestTemplate}. */
  int drawTemplate() {
    return templates.drawValue();
  }

  int drawSender(int template) {
    return senders[RequestTemplate.testTaker(template)].drawValue();
  }

  int drawInstrument() {
    return instruments.drawValue();
  }

  int drawQuantity(int template) {
    int quantity =
        sizes.distribution() == Flow.SizeDistribution.UNIFORM
            ? sizes.min()
                + (int) Math.unsignedMultiplyHigh(random.nextLong(), sizes.max() + 1L - sizes.min())
            : (int)
                (sizes.min() * Math.pow((sizes.max() + 1.0) / sizes.min(), random.nextDouble()));
    return quantity * (1 + RequestTemplate.testSweep(template) * (sizes.sweepFactor() - 1));
  }

  /** Draws a limit price. {@code sellFlag} is one of {@link Flags}. */
  long drawPriceTicks(int template, int sellFlag, long scheduledNs) {
    long midTicks =
        (long) (plan.getInitialMidTicks() + trendTicksPerNs * (double) (scheduledNs - startNs));
    int takerFlag = RequestTemplate.testTaker(template);
    long passiveTicks =
        plan.getOverlapTicks()
            - 1
            - (long) (passiveOffsets.drawValue(1 - takerFlag) * meanPassiveOffsetTicks);
    long ticksPastMid = Flags.selectValue(takerFlag, aggressiveOffsetTicks, passiveTicks);
    return Math.clamp(midTicks + (1 - 2L * sellFlag) * ticksPastMid, 1, MAX_PRICE_TICKS);
  }

  private BufferedSampler createTemplateSampler() {
    Map<Integer, Double> weights = new TreeMap<>();
    for (RequestKind kind : RequestKind.values()) {
      // A loop with market makers sends more than its share of quotes.
      double kindWeight =
          flow.mix().getOrDefault(kind, 0.0) * Arrays.stream(getFirmShares(kind)).sum();
      for (AggressiveType type : AggressiveType.values()) {
        for (CancelTarget target : CancelTarget.values()) {
          double weight =
              kindWeight
                  * PhasePlan.normalizeWeight(flow.aggressiveTypes(), type)
                  * PhasePlan.normalizeWeight(flow.cancelTargets(), target);
          for (Side side : Side.values()) {
            double sideShare = side == Side.BUY ? flow.buyShare() : 1 - flow.buyShare();
            weights.merge(
                RequestTemplate.packTemplate(kind, side, type, target),
                weight * sideShare,
                Double::sum);
          }
        }
      }
    }
    int[] values = weights.keySet().stream().mapToInt(Integer::intValue).toArray();
    double[] shares = weights.values().stream().mapToDouble(Double::doubleValue).toArray();
    return new BufferedSampler(new AliasTable(values, shares), random);
  }

  private BufferedSampler createFirmSampler(RequestKind kind) {
    int[] firmSenders = Arrays.stream(firms).map(this::getSender).toArray();
    return new BufferedSampler(new AliasTable(firmSenders, getFirmShares(kind)), random);
  }

  private double[] getFirmShares(RequestKind kind) {
    return Arrays.stream(firms).mapToDouble(firm -> plan.getFirmShare(kind, firm)).toArray();
  }
}
