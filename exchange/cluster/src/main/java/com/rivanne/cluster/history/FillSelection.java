package com.rivanne.cluster.history;

/**
 * The fills and fields that a reader asks for.
 *
 * @param instrumentId the only instrument, or {@link #ANY}
 * @param firm a firm that must be on either side, or {@link #ANY}
 * @param bustsOnly whether to omit the trades and the splits' transfers. Busts are always included.
 */
public record FillSelection(
    int instrumentId, int firm, boolean includeClientOrderIds, boolean bustsOnly) {
  public static final int ANY = -1;

  public FillSelection(int instrumentId, int firm, boolean includeClientOrderIds) {
    this(instrumentId, firm, includeClientOrderIds, false);
  }

  public static FillSelection ofBusts(int instrumentId, int firm) {
    return new FillSelection(instrumentId, firm, true, true);
  }

  public boolean includesFill(int fillInstrumentId, int aggressorFirm, int passiveFirm) {
    return (instrumentId == ANY || instrumentId == fillInstrumentId)
        && (firm == ANY || firm == aggressorFirm || firm == passiveFirm);
  }
}
