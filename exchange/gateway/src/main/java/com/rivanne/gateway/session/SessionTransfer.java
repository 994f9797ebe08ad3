package com.rivanne.gateway.session;

import com.rivanne.cluster.credential.Credential;
import com.rivanne.protocol.wire.Logon;
import com.rivanne.protocol.wire.LogonAccepted;
import com.rivanne.protocol.wire.Subscribe;
import org.jspecify.annotations.Nullable;

/**
 * What another event loop needs to continue a session that has no unanswered request.
 *
 * @param venue what the client has been told about the venue
 * @param subscribe resumes the session's subscription, if any, after everything that was sent
 */
public record SessionTransfer(
    Credential credential,
    Logon logon,
    LogonAccepted venue,
    @Nullable Subscribe subscribe,
    long highestReportEpoch) {

  public boolean hasSameVenue(LogonAccepted other) {
    return venue.tradingDay() == other.tradingDay()
        && venue.historyId() == other.historyId()
        && venue.permittedFirms().equals(other.permittedFirms())
        && venue.referenceData().getDigest() == other.referenceData().getDigest();
  }
}
