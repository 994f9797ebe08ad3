package com.rivanne.operator.credential;

import com.rivanne.cluster.NodeConfig;
import com.rivanne.cluster.Role;
import com.rivanne.cluster.ServiceId;
import com.rivanne.cluster.control.ShardCommand;
import com.rivanne.cluster.credential.Credential;
import com.rivanne.cluster.credential.CredentialChange;
import com.rivanne.cluster.credential.CredentialTable;
import com.rivanne.cluster.ledger.CredentialsCopy;
import com.rivanne.cluster.ledger.LedgerMessage;
import com.rivanne.operator.AsyncLoop;
import com.rivanne.operator.OperatorException;
import com.rivanne.operator.OperatorSession;
import com.rivanne.operator.control.VenueControls;
import com.rivanne.operator.read.LedgerClient;
import com.rivanne.transport.Endpoint;
import com.rivanne.transport.EventLoop;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/**
 * Reads and changes the ledger's credentials, one call at a time. A failure is an {@link
 * OperatorException}.
 */
public final class CredentialClient {
  private static final Duration POLL_INTERVAL = Duration.ofMillis(20);

  private final OperatorSession session;
  private final Duration timeout;
  private final LedgerClient ledger;
  private final CredentialsCopy copy = new CredentialsCopy();

  public CredentialClient(OperatorSession session, Duration timeout) {
    this.session = session;
    this.timeout = timeout;
    ledger = new LedgerClient(session, timeout);
  }

  /** Returns the credentials linearizably. Later calls may change the table. */
  public CompletableFuture<CredentialTable> readCredentials() {
    return ledger.updateCredentials(copy, null).thenApply(_ -> copy.getTable());
  }

  /** Completes once {@code change} is committed. After a failure, it may be submitted again. */
  public CompletableFuture<Void> submitChange(CredentialChange change) {
    EventLoop loop = session.getEventLoop();
    return AsyncLoop.repeatStep(
        loop,
        () ->
            ledger
                .updateCredentials(copy, change)
                .thenCompose(
                    _ ->
                        isPending(change)
                            ? AsyncLoop.waitFor(loop, POLL_INTERVAL).thenApply(_ -> true)
                            : CompletableFuture.completedFuture(false)));
  }

  /**
   * Completes once no shard can apply a request of a revoked token of client {@code name}, from any
   * gateway. It needs every shard, and a read of the credentials that includes the revocation.
   */
  public CompletableFuture<Void> fenceRevokedTokens(String name) {
    CredentialTable table = copy.getTable();
    List<Credential> revoked =
        table.getLatestChanges().stream()
            .filter(change -> change.revokes() && change.credential().name().equals(name))
            .map(CredentialChange::credential)
            .toList();
    var command =
        new ShardCommand.RevokeTokens(
            revoked.stream().map(Credential::getTokenId).toList(),
            table.getCheckpointOwner(revoked.getLast()));
    return new VenueControls(session, timeout)
        .submitCommand(command)
        .thenAccept(
            answers ->
                answers.requireAll(
                    "the ledger has revoked the token, but its requests may still execute on those shards"));
  }

  /** Has each gateway apply all committed changes, and returns those that did not confirm it. */
  public CompletableFuture<List<NodeConfig>> refreshGateways() {
    return AsyncLoop.collectAll(
            session.getConfig().getNodes(Role.GATEWAY).stream().map(this::refreshGateway).toList())
        .thenApply(unconfirmed -> unconfirmed.stream().flatMap(Optional::stream).toList());
  }

  private CompletableFuture<Optional<NodeConfig>> refreshGateway(NodeConfig gateway) {
    return session
        .sendRequest(
            new Endpoint.Service(gateway.id(), 0, ServiceId.CREDENTIAL_REFRESH),
            request -> request.writeByte(LedgerMessage.VERSION),
            _ -> Optional.<NodeConfig>empty(),
            timeout)
        .exceptionally(_ -> Optional.of(gateway));
  }

  private boolean isPending(CredentialChange change) {
    CredentialTable table = copy.getTable();
    if (table.hasApplied(change)) {
      return false;
    }
    if (table.isApplicable(change)) {
      return true;
    }
    String name = change.credential().name();
    if (change.revokes() || table.findValidCredential(name) != null) {
      throw new OperatorException("another command has changed credential '" + name + "'");
    }
    throw new OperatorException(
        "credential '%s' exceeds the limit of %d encoded bytes for one credential, or %d for all"
            .formatted(name, CredentialTable.MAX_CHANGE_BYTES, CredentialTable.MAX_ISSUED_BYTES));
  }
}
