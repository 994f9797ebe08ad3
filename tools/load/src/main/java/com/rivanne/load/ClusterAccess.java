package com.rivanne.load;

import com.rivanne.client.CancelOnDisconnect;
import com.rivanne.client.ClientOptions;
import com.rivanne.client.ClientSession;
import com.rivanne.client.SessionGroup;
import com.rivanne.client.SessionListener;
import com.rivanne.load.workload.FirmOptions;
import com.rivanne.transport.Endpoint;
import java.time.Duration;
import java.util.List;

/** The gateways of a cluster, and the token of a credential that may act for all of its firms. */
public record ClusterAccess(List<Endpoint.ClientPort> gateways, String token) {
  // The client retries until the run ends, and the run itself bounds the pending requests.
  private static final ClientOptions CLIENT_OPTIONS =
      ClientOptions.DEFAULT
          .withRequestTimeout(Duration.ofDays(365))
          .withMaxPendingPerShard(1 << 24);

  /** Opens a session that sends no requests. */
  ClientSession openSession(SessionGroup group, SessionListener listener) {
    return group.openSession(gateways, token, CLIENT_OPTIONS, listener);
  }

  ClientSession openSession(
      SessionGroup group, FirmOptions firmOptions, int firstFirm, SessionListener listener) {
    ClientOptions options =
        CLIENT_OPTIONS
            .withRetryRefusals(!firmOptions.dropRefusedRequests())
            .withCancelOnDisconnect(
                firmOptions.cancelsOnDisconnect(firstFirm) ? CancelOnDisconnect.DEFAULT : null);
    return group.openSession(gateways, token, options, listener);
  }

  @Override
  public String toString() {
    return "ClusterAccess" + gateways;
  }
}
