package com.rivanne.orchestration;

import com.rivanne.configuration.ClusterDirectory;
import com.rivanne.configuration.ClusterFileResolver;
import com.rivanne.configuration.Deployment;
import com.rivanne.configuration.security.CertificateFiles;
import com.rivanne.console.FatalErrors;
import com.rivanne.operator.OperatorSession;
import com.rivanne.operator.control.VenueControls;
import com.rivanne.server.RestoreJoinService;
import com.rivanne.server.TopologyReplicator;
import com.rivanne.transport.netty.NettyEventLoops;
import com.rivanne.transport.netty.NodeCredential;
import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;

/** An {@link OperatorSession} over real sockets, with the operator's certificate. */
public final class OperatorConnection implements AutoCloseable {
  private static final Duration LISTING_GRACE_PERIOD = Duration.ofSeconds(2);

  private static final Duration TOPOLOGY_TIMEOUT = Duration.ofSeconds(2);

  private final ClusterFileResolver resolver;
  private final TopologyReplicator topology;
  private final NettyEventLoops loops;
  private final OperatorSession session;

  private OperatorConnection(
      ClusterDirectory directory, ClusterFileResolver resolver, NettyEventLoops loops)
      throws IOException {
    this.resolver = resolver;
    this.loops = loops;
    session = new OperatorSession(resolver, loops.getEventLoops().getFirst());
    new RestoreJoinService(directory, resolver).joinAsOperator(session);
    topology = new TopologyReplicator(directory, resolver, session);
    topology.fetchTopology(TOPOLOGY_TIMEOUT);
    topology.startPolling();
  }

  public static OperatorConnection open(ClusterDirectory directory) throws IOException {
    ClusterFileResolver resolver;
    NodeCredential credential;
    CompletableFuture<Void> tlsLibrary = TlsPreloader.preloadLibrary();
    try {
      resolver = new ClusterFileResolver(directory);
      credential = new CertificateFiles(directory).readCredential(NodeCredential.OPERATOR_NAME);
      new CertificateFiles(directory).checkUnexpired(NodeCredential.OPERATOR_NAME);
    } finally {
      tlsLibrary.join();
    }
    return new OperatorConnection(
        directory,
        resolver,
        NettyEventLoops.createForOperator(credential, resolver, FatalErrors::haltProcess));
  }

  /**
   * As {@link #open}, but the session has the cluster's firms and instruments. Fails if no shard
   * answers within {@code timeout}.
   */
  public static OperatorConnection openWithListing(ClusterDirectory directory, Duration timeout)
      throws IOException {
    OperatorConnection connection = open(directory);
    try {
      new VenueControls(connection.getSession(), timeout)
          .refreshListing(LISTING_GRACE_PERIOD)
          .join();
    } catch (CompletionException exception) {
      connection.close();
      throw exception;
    }
    return connection;
  }

  public Deployment getDeployment() {
    return resolver.getDeployment();
  }

  public TopologyReplicator getTopology() {
    return topology;
  }

  public OperatorSession getSession() {
    return session;
  }

  @Override
  public void close() {
    topology.stopPolling();
    loops.close();
  }
}
