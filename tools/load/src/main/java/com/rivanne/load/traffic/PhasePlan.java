package com.rivanne.load.traffic;

import com.rivanne.load.workload.Flow;
import com.rivanne.load.workload.Flow.IdScheme;
import com.rivanne.load.workload.Flow.RequestKind;
import com.rivanne.load.workload.Phase;
import com.rivanne.protocol.FirmSet;
import java.util.Arrays;
import java.util.Map;

/** One phase's shares of requests by firm and by instrument, for the whole venue. Immutable. */
public final class PhasePlan {
  private static final IdScheme[] ID_SCHEMES = IdScheme.values();

  private final Phase phase;
  private final double rate;
  private final double initialMidTicks;
  private final int overlapTicks;
  private final double[] takerShareByFirm;
  private final double[] makerShareByFirm;
  private final double[] requestShareByFirm;
  private final byte[] idSchemeByFirm;
  private final AliasTable instruments;

  PhasePlan(Phase phase, double rate, double initialMidTicks, int overlapTicks, Ranks ranks) {
    this.phase = phase;
    this.rate = rate;
    this.initialMidTicks = initialMidTicks;
    this.overlapTicks = overlapTicks;
    Flow flow = phase.flow();
    takerShareByFirm = computeShares(ranks.firms(), flow.firmSkew(), 0, 0);
    makerShareByFirm =
        computeShares(
            ranks.firms(),
            flow.firmSkew(),
            flow.marketMakers().count(),
            flow.marketMakers().share());
    requestShareByFirm = new double[takerShareByFirm.length];
    for (RequestKind kind : RequestKind.values()) {
      double kindShare = normalizeWeight(flow.mix(), kind);
      for (int firm : ranks.firms()) {
        requestShareByFirm[firm] += kindShare * getFirmShare(kind, firm);
      }
    }
    idSchemeByFirm = assignIdSchemes(ranks.firms());
    instruments =
        new AliasTable(
            computeShares(
                ranks.instruments(), flow.instrumentSkew(), 1, flow.hotInstrumentShare()));
  }

  public Phase getPhase() {
    return phase;
  }

  /** Returns the offered requests per second. */
  public double getRate() {
    return rate;
  }

  double getInitialMidTicks() {
    return initialMidTicks;
  }

  /** Returns how far passive orders are moved toward and past the mid price. */
  int getOverlapTicks() {
    return overlapTicks;
  }

  AliasTable getInstruments() {
    return instruments;
  }

  IdScheme getIdScheme(int firm) {
    return ID_SCHEMES[idSchemeByFirm[firm]];
  }

  /** Returns the fraction of all requests of {@code kind} that {@code firm} sends. */
  double getFirmShare(RequestKind kind, int firm) {
    return kind.takesLiquidity() ? takerShareByFirm[firm] : makerShareByFirm[firm];
  }

  /** Returns the fraction of all requests that {@code firms} send. */
  double sumRequestShares(FirmSet firms) {
    return firms.streamFirms().mapToDouble(firm -> requestShareByFirm[firm]).sum();
  }

  /**
   * Gives each firm, busiest first, the scheme that is furthest below its share. A random choice
   * would miss the shares widely, because one firm can send a tenth of all requests.
   */
  private byte[] assignIdSchemes(int[] firmsByRank) {
    byte[] schemeByFirm = new byte[requestShareByFirm.length];
    double[] targetShares =
        Arrays.stream(ID_SCHEMES)
            .mapToDouble(scheme -> normalizeWeight(phase.flow().idSchemes(), scheme))
            .toArray();
    double[] deficits = new double[ID_SCHEMES.length];
    for (int firm : firmsByRank) {
      int chosenScheme = 0;
      for (int scheme = 0; scheme < deficits.length; scheme++) {
        deficits[scheme] += targetShares[scheme] * requestShareByFirm[firm];
        if (deficits[scheme] > deficits[chosenScheme]) {
          chosenScheme = scheme;
        }
      }
      deficits[chosenScheme] -= requestShareByFirm[firm];
      schemeByFirm[firm] = (byte) chosenScheme;
    }
    return schemeByFirm;
  }

  /**
   * Returns shares indexed by ID: the last {@code boostedCount} ranks split {@code boostedShare}
   * evenly, and the remainder follows a Zipf distribution with the exponent {@code skew}.
   */
  private static double[] computeShares(
      int[] idsByRank, double skew, int boostedCount, double boostedShare) {
    double[] weights = new double[idsByRank.length];
    Arrays.setAll(weights, rank -> Math.pow(rank + 1.0, -skew));
    double scale = (1 - boostedShare) / Arrays.stream(weights).sum();
    int firstBoostedRank = Math.max(0, idsByRank.length - boostedCount);
    double[] shares = new double[Arrays.stream(idsByRank).max().orElseThrow() + 1];
    for (int rank = 0; rank < idsByRank.length; rank++) {
      double boost =
          rank < firstBoostedRank ? 0 : boostedShare / (idsByRank.length - firstBoostedRank);
      shares[idsByRank[rank]] = weights[rank] * scale + boost;
    }
    return shares;
  }

  static <K> double normalizeWeight(Map<K, Double> weights, K key) {
    return weights.getOrDefault(key, 0.0)
        / weights.values().stream().mapToDouble(Double::doubleValue).sum();
  }

  /** Firms and instrument IDs, each from the most active to the least. */
  record Ranks(int[] firms, int[] instruments) {}
}
