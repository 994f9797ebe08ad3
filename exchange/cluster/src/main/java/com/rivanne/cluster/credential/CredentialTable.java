package com.rivanne.cluster.credential;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Every credential that was ever issued, as the sequence of changes that had an effect. A revoked
 * token stays listed, so it can never be issued again. Not thread-safe.
 */
public final class CredentialTable {
  /**
   * Bounds the issued credentials, so that they fit in one frame together with their revocations.
   */
  public static final int MAX_ISSUED_BYTES = 4_000_000;

  /** Bounds one credential, so that it fits in a log entry. */
  public static final int MAX_CHANGE_BYTES = 256 << 10;

  private final List<CredentialChange> changes = new ArrayList<>();
  private final Map<String, CredentialChange> latestChangesByHash = new LinkedHashMap<>();
  private final Map<String, Credential> validCredentialsByName = new LinkedHashMap<>();
  private final Map<String, Credential> latestCredentialsByName = new HashMap<>();
  private final Map<String, String> checkpointOwnersByHash = new HashMap<>();
  private int issuedBytes;

  /** Returns whether applying {@code change} now would have an effect. */
  public boolean isApplicable(CredentialChange change) {
    Credential credential = change.credential();
    Credential valid = findValidCredential(credential.name());
    if (change.revokes()) {
      return credential.equals(valid);
    }
    return valid == null
        && !latestChangesByHash.containsKey(credential.tokenSha256())
        && change.computeEncodedBytes()
            <= Math.min(MAX_CHANGE_BYTES, MAX_ISSUED_BYTES - issuedBytes);
  }

  /** Does nothing unless {@code change} is applicable. */
  public void applyChange(CredentialChange change) {
    if (!isApplicable(change)) {
      return;
    }
    Credential credential = change.credential();
    changes.add(change);
    latestChangesByHash.put(credential.tokenSha256(), change);
    if (change.revokes()) {
      validCredentialsByName.remove(credential.name());
    } else {
      validCredentialsByName.put(credential.name(), credential);
      issuedBytes += change.computeEncodedBytes();
      assignCheckpointOwner(credential);
    }
  }

  public boolean hasApplied(CredentialChange change) {
    CredentialChange latest = latestChangesByHash.get(change.credential().tokenSha256());
    return latest != null && (latest.revokes() || !change.revokes());
  }

  public @Nullable Credential findValidCredential(String name) {
    return validCredentialsByName.get(name);
  }

  public List<Credential> getValidCredentials() {
    return List.copyOf(validCredentialsByName.values());
  }

  /** Returns the last change of each token, in order of issue. */
  public List<CredentialChange> getLatestChanges() {
    return List.copyOf(latestChangesByHash.values());
  }

  /**
   * Returns the key of an issued credential's checkpoints. It inherits that of its name's previous
   * credential only if it has all of that one's firms.
   */
  public String getCheckpointOwner(Credential credential) {
    return Objects.requireNonNull(checkpointOwnersByHash.get(credential.tokenSha256()));
  }

  private void assignCheckpointOwner(Credential credential) {
    Credential previous = latestCredentialsByName.put(credential.name(), credential);
    String owner = credential.name();
    if (previous != null) {
      owner =
          credential.firms().containsAll(previous.firms())
              ? getCheckpointOwner(previous)
              : owner + '#' + Long.toHexString(credential.getTokenId());
    }
    checkpointOwnersByHash.put(credential.tokenSha256(), owner);
  }

  public int getChangeCount() {
    return changes.size();
  }

  public List<CredentialChange> getChangesFrom(int firstIndex) {
    return List.copyOf(changes.subList(firstIndex, changes.size()));
  }
}
