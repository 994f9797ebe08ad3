package com.rivanne.cluster.ledger;

import com.rivanne.cluster.credential.CredentialChange;
import com.rivanne.cluster.credential.CredentialTable;
import org.jspecify.annotations.Nullable;

/**
 * A reader's copy of the ledger's credentials, updated by one request at a time. Not thread-safe.
 */
public final class CredentialsCopy {
  private CredentialTable table = new CredentialTable();
  private long term;

  public CredentialTable getTable() {
    return table;
  }

  public CredentialsRequest createRequest(long requestId, @Nullable CredentialChange change) {
    return new CredentialsRequest(requestId, term, table.getChangeCount(), change, null);
  }

  /** Applies the confirmed response to the latest request. */
  public void applyResponse(CredentialsResponse response) {
    if (response.firstIndex() == 0) {
      table = new CredentialTable();
    }
    term = response.term();
    response.changes().forEach(table::applyChange);
  }
}
