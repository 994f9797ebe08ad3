package com.rivanne.client;

import com.rivanne.protocol.wire.Logon;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * Has the venue cancel the orders that a session entered or last replaced, once it has had no
 * connection to any gateway for {@code gracePeriod}. Closing the client counts as a disconnect.
 *
 * @param sessionName clients of one credential that give the same name share a session, so one can
 *     take over the orders of another; null for a session that ends with this client
 */
public record CancelOnDisconnect(Duration gracePeriod, @Nullable String sessionName) {
  /** Long enough for the client to fail over to another gateway. */
  public static final CancelOnDisconnect DEFAULT =
      new CancelOnDisconnect(Duration.ofSeconds(2), null);

  public CancelOnDisconnect {
    if (gracePeriod.toMillis() < 1 || gracePeriod.toMillis() > Logon.MAX_GRACE_PERIOD_MS) {
      throw new IllegalArgumentException(
          "gracePeriod of "
              + gracePeriod.toMillis()
              + " ms is outside 1.."
              + Logon.MAX_GRACE_PERIOD_MS);
    }
  }

  /** Returns {@code logon} with this setting. */
  Logon applyTo(Logon logon) {
    long sessionId =
        sessionName == null
            ? logon.streamId()
            : UUID.nameUUIDFromBytes(sessionName.getBytes(StandardCharsets.UTF_8))
                .getLeastSignificantBits();
    return new Logon(
        logon.token(),
        logon.streamId(),
        logon.highestFillEpoch(),
        logon.referenceDigest(),
        sessionId,
        (int) gracePeriod.toMillis(),
        logon.historyId());
  }
}
