package com.rivanne.gateway.context;

import com.rivanne.cluster.ClusterConfig;
import com.rivanne.cluster.status.Activity;
import com.rivanne.gateway.limits.FirmThrottle;
import com.rivanne.gateway.limits.GatewayLimits;
import com.rivanne.protocol.ReferenceData;
import com.rivanne.protocol.wire.MessageEncoder;
import com.rivanne.transport.EventLoop;
import java.util.concurrent.TimeUnit;

/** What the components of one gateway event loop have in common. */
public record LoopContext(
    EventLoop loop,
    ClusterConfig cluster,
    VenueListing listing,
    FirmThrottle throttle,
    GatewayLimits limits,
    Authenticator authenticator,
    EpochTracker epochs,
    MessageEncoder encoder,
    Activity activity) {
  /**
   * The period of every {@code onTick} method. Timeouts count ticks, not elapsed time, so a gateway
   * that was paused does not time out its peers.
   */
  public static final long TICK_NS = TimeUnit.MILLISECONDS.toNanos(100);

  /** Returns the current instruments, to which the operator can add at any time. */
  public ReferenceData referenceData() {
    return listing.getReferenceData();
  }
}
