package com.rivanne.cluster.history;

/**
 * The fills and fields that a reader asks for.
 *
 * @param instrumentId the only instrument, or {@link #ANY}
 * @param firm a firm that must be on either side, or {@link #ANY}
 */
public record FillSelection(int instrumentId, int firm, boolean includeClientOrderIds) {
  public static final int ANY = -1;

  public boolean includesFill(int fillInstrumentId, int aggressorFirm, int passiveFirm) {
    return (instrumentId == ANY || instrumentId == fillInstrumentId)
        && (firm == ANY || firm == aggressorFirm || firm == passiveFirm);
  }
}
