package com.rivanne.node.ledger;

import com.rivanne.cluster.credential.Credential;
import com.rivanne.cluster.credential.CredentialChange;
import com.rivanne.cluster.credential.CredentialTable;
import com.rivanne.cluster.ledger.CredentialsRequest;
import com.rivanne.cluster.ledger.CredentialsResponse;
import com.rivanne.cluster.ledger.LedgerMessage;
import com.rivanne.cluster.recovery.ClientAccess;
import com.rivanne.replication.Replica;
import com.rivanne.settlement.Ledger;
import com.rivanne.settlement.LedgerEntry;
import java.util.List;
import java.util.UUID;
import java.util.function.Consumer;

/** Answers {@link CredentialsRequest}s from a ledger replica. Owned by the ledger's event loop. */
final class CredentialService {
  private final Replica replica;
  private final Ledger ledger;
  private final CredentialTable table;
  private final List<CredentialChange> initialChanges;
  private final ClientAccess initialAccess;
  private long minAccessRevision;

  /**
   * The first request to a new cluster's leader puts {@code initialCredentials} and the first
   * history ID into the log.
   */
  CredentialService(
      Replica replica, Ledger ledger, List<Credential> initialCredentials, UUID clusterId) {
    this.replica = replica;
    this.ledger = ledger;
    initialAccess = ClientAccess.createInitialization(clusterId);
    table = ledger.getCredentials();
    initialChanges =
        initialCredentials.stream()
            .map(credential -> new CredentialChange(credential, false))
            .toList();
  }

  /**
   * Returns the entry that closes the venue after a forced recovery of the ledger. No read is
   * confirmed before it applies, because the table may lack revocations.
   */
  byte[] createClosureEntry(long recoveryRound) {
    ClientAccess closure = ClientAccess.createForcedClosure(recoveryRound);
    minAccessRevision = closure.revision();
    return new LedgerEntry.ChangeAccess(closure).toPayload();
  }

  /** Returns whether the ledger has yet to apply an entry of a forced recovery. */
  boolean isRecovering() {
    return ledger.isRebuilding() || ledger.getAccess().revision() < minAccessRevision;
  }

  void handleRequest(CredentialsRequest request, Consumer<LedgerMessage> callback) {
    if (replica.isLeader() && !ledger.isRebuilding()) {
      if (!isInitialized()) {
        replica.proposeEntry(new LedgerEntry.ChangeAccess(initialAccess).toPayload());
        proposeChanges(initialChanges);
      } else if (request.change() != null && table.isApplicable(request.change())) {
        proposeChanges(List.of(request.change()));
      }
      ClientAccess accessChange = request.accessChange();
      if (accessChange != null && ledger.getAccess().isApplicable(accessChange)) {
        replica.proposeEntry(new LedgerEntry.ChangeAccess(accessChange).toPayload());
      }
    }
    replica.confirmRead(confirmed -> callback.accept(createResponse(request, confirmed)));
  }

  private boolean isInitialized() {
    return table.getChangeCount() > 0 || initialChanges.isEmpty();
  }

  private void proposeChanges(List<CredentialChange> changes) {
    replica.proposeEntry(new LedgerEntry.ChangeCredentials(changes).toPayload());
  }

  private CredentialsResponse createResponse(CredentialsRequest request, boolean confirmed) {
    ClientAccess access = ledger.getAccess();
    if (!confirmed || !isInitialized() || isRecovering()) {
      return new CredentialsResponse(request.requestId(), false, 0, 0, List.of(), access);
    }
    // A copy from another term is no prefix of the table if a forced recovery has lost entries.
    boolean isPrefix =
        request.knownTerm() == replica.getTerm()
            && request.knownChangeCount() <= table.getChangeCount();
    int firstIndex = isPrefix ? request.knownChangeCount() : 0;
    return new CredentialsResponse(
        request.requestId(),
        true,
        replica.getTerm(),
        firstIndex,
        table.getChangesFrom(firstIndex),
        access);
  }
}
