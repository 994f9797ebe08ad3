package com.rivanne.protocol.wire;

import com.rivanne.protocol.FirmSet;
import com.rivanne.protocol.ReferenceData;

/**
 * A gateway's answer to a valid {@link Logon}.
 *
 * @param tradingDay a number from 0 to 65,534 that new requests must carry
 * @param historyId one of the {@link HistoryIds}, which changes with each restore or recovery that
 *     may have lost reports
 */
public record LogonAccepted(
    int tradingDay, FirmSet permittedFirms, ReferenceData referenceData, long historyId) {
  /** Describes a venue in its initial history. */
  public LogonAccepted(int tradingDay, FirmSet permittedFirms, ReferenceData referenceData) {
    this(tradingDay, permittedFirms, referenceData, 0);
  }
}
