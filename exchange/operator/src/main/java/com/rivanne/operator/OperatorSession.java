package com.rivanne.operator;

import com.rivanne.cluster.ClusterConfig;
import com.rivanne.cluster.ClusterView;
import com.rivanne.cluster.InstrumentConfig;
import com.rivanne.cluster.control.ListingReconciler;
import com.rivanne.cluster.control.ShardListing;
import com.rivanne.codec.ByteReader;
import com.rivanne.codec.ByteWriter;
import com.rivanne.transport.Endpoint;
import com.rivanne.transport.EventLoop;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Exchanges one request frame for one response frame with any service of any node. Connections are
 * pooled and carry one request at a time, so callers bound their number. Thread-safe.
 */
public final class OperatorSession {
  private final ClusterView cluster;
  private final EventLoop loop;
  // The source of firms and instruments, once a listing has been added. Guarded by this.
  private @Nullable ListingReconciler reconciler;
  // Commands read the configuration for each row that they print. Guarded by this.
  private @Nullable MergedConfig merged;
  // Owned by the loop.
  private final Map<Endpoint.Service, ConnectionPool> pools = new HashMap<>();

  public OperatorSession(ClusterView cluster, EventLoop loop) {
    this.cluster = cluster;
    this.loop = loop;
  }

  public synchronized ClusterConfig getConfig() {
    ClusterConfig current = cluster.getConfig();
    if (reconciler == null) {
      return current;
    }
    ClusterConfig listed = reconciler.getConfig();
    if (merged == null || !merged.isBuiltFrom(current, listed)) {
      merged =
          new MergedConfig(
              current, listed, current.withReferenceData(listed.instruments(), listed.firmCount()));
    }
    return merged.config();
  }

  /** Returns the rows of the instrument file, which the cluster may not have. */
  public List<InstrumentConfig> getLocalInstruments() {
    return cluster.getConfig().instruments();
  }

  /** Applies {@link ListingReconciler#addListing} to {@link #getConfig}. */
  public synchronized void addListing(ShardListing listing) {
    if (reconciler == null) {
      reconciler = new ListingReconciler(cluster.getConfig());
    }
    reconciler.addListing(listing);
  }

  public EventLoop getEventLoop() {
    return loop;
  }

  /**
   * Sends the frame that {@code encoder} writes. Both functions run on the event loop, which also
   * completes the result. A timeout or a closed connection fails it with {@link OperatorException}.
   */
  public <T> CompletableFuture<T> sendRequest(
      Endpoint.Service endpoint,
      Consumer<ByteWriter> encoder,
      Function<ByteReader, T> decoder,
      Duration timeout) {
    var exchange = new ConnectionPool.Exchange<>(encoder, decoder, new CompletableFuture<>());
    loop.execute(
        () -> pools.computeIfAbsent(endpoint, this::createPool).startExchange(exchange, timeout));
    return exchange.result();
  }

  private ConnectionPool createPool(Endpoint.Service endpoint) {
    return new ConnectionPool(loop, endpoint, () -> getConfig().getNodeName(endpoint.nodeId()));
  }

  private record MergedConfig(ClusterConfig topology, ClusterConfig listing, ClusterConfig config) {
    // An unchanged source returns the same instance, and equals would visit every instrument.
    @SuppressWarnings("ReferenceEquality")
    boolean isBuiltFrom(ClusterConfig otherTopology, ClusterConfig otherListing) {
      return topology == otherTopology && listing == otherListing;
    }
  }
}
