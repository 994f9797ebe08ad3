package com.rivanne.load;

import com.rivanne.client.CancelOnDisconnect;
import com.rivanne.client.ClientOptions;
import com.rivanne.client.ClientSession;
import com.rivanne.client.SessionGroup;
import com.rivanne.client.SessionListener;
import com.rivanne.transport.Endpoint;
import java.time.Duration;
import java.util.List;

/** The gateways of a cluster, and the token of a credential that may act for all of its firms. */
public record ClusterAccess(List<Endpoint.ClientPort> gateways, String token) {
  // The client retries until the run ends, and the run itself bounds the pending requests.
  private static final ClientOptions CLIENT_OPTIONS =
      ClientOptions.DEFAULT
          .withRetryRefusals(true)
          .withRequestTimeout(Duration.ofDays(365))
          .withMaxPendingPerShard(1 << 24);

  private static final ClientOptions MONITORED_OPTIONS =
      CLIENT_OPTIONS.withCancelOnDisconnect(CancelOnDisconnect.DEFAULT);

  ClientSession openSession(
      SessionGroup group, boolean cancelsOnDisconnect, SessionListener listener) {
    return group.openSession(
        gateways, token, cancelsOnDisconnect ? MONITORED_OPTIONS : CLIENT_OPTIONS, listener);
  }

  @Override
  public String toString() {
    return "ClusterAccess" + gateways;
  }
}
