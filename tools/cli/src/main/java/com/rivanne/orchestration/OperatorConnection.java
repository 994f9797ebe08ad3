package com.rivanne.orchestration;

import com.rivanne.console.FatalErrors;
import com.rivanne.deployment.ClusterDirectory;
import com.rivanne.deployment.ClusterFileResolver;
import com.rivanne.deployment.Deployment;
import com.rivanne.deployment.security.CertificateFiles;
import com.rivanne.operator.OperatorSession;
import com.rivanne.operator.control.VenueControls;
import com.rivanne.server.TopologyReplicator;
import com.rivanne.transport.netty.NettyEventLoops;
import com.rivanne.transport.netty.NodeCredential;
import java.io.IOException;
import java.nio.file.Files;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;

/** An {@link OperatorSession} over real sockets, with the operator's certificate. */
public final class OperatorConnection implements AutoCloseable {
  private static final Duration LISTING_TIMEOUT = Duration.ofSeconds(3);

  private static final Duration TOPOLOGY_TIMEOUT = Duration.ofSeconds(2);

  private final ClusterFileResolver resolver;
  private final TopologyReplicator topology;
  private final NettyEventLoops loops;
  private final OperatorSession session;

  private OperatorConnection(
      ClusterDirectory directory, ClusterFileResolver resolver, NettyEventLoops loops) {
    this.resolver = resolver;
    this.loops = loops;
    session = new OperatorSession(resolver, loops.getEventLoops().getFirst());
    topology = new TopologyReplicator(directory, resolver, session);
    // A node that runs from this directory keeps its cluster.toml current.
    if (Files.notExists(directory.getNodesDirectory())) {
      topology.fetchTopology(TOPOLOGY_TIMEOUT);
    }
    topology.startPolling();
  }

  public static OperatorConnection open(ClusterDirectory directory) throws IOException {
    ClusterFileResolver resolver;
    NodeCredential credential;
    CompletableFuture<Void> tlsLibrary = TlsPreloader.preloadLibrary();
    try {
      resolver = new ClusterFileResolver(directory);
      credential = new CertificateFiles(directory).readCredential(NodeCredential.OPERATOR_NAME);
    } finally {
      tlsLibrary.join();
    }
    return new OperatorConnection(
        directory,
        resolver,
        NettyEventLoops.createForOperator(credential, resolver, FatalErrors::haltProcess));
  }

  /**
   * As {@link #open}, but the session also knows the firms and instruments added from elsewhere.
   */
  public static OperatorConnection openWithListing(ClusterDirectory directory) throws IOException {
    OperatorConnection connection = open(directory);
    OperatorSession session = connection.getSession();
    session.addListing(new VenueControls(session, LISTING_TIMEOUT).readListing().join());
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
