package com.rivanne.gateway.context;

import com.rivanne.cluster.credential.Credential;
import com.rivanne.cluster.recovery.ClientAccess;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * A gateway's copy of the ledger's credentials and {@link ClientAccess}, which can change at any
 * time. Thread-safe.
 */
public final class Authenticator {
  private static final String NOT_READY_MESSAGE =
      "this gateway has not read the credentials from the ledger's leader since it started, or since a shard was recovered";

  private final List<Runnable> changeListeners = new CopyOnWriteArrayList<>();
  // Announced by shards, which a gateway can reach while it is cut off from the ledger.
  private final Set<Long> revokedTokenIds = ConcurrentHashMap.newKeySet();
  private final Map<String, String> checkpointOwnersByHash = new ConcurrentHashMap<>();
  private volatile Map<String, Credential> credentialsByHash = Map.of();
  private volatile boolean ready;
  private volatile boolean ledgerUnreachable;
  private volatile ClientAccess access = ClientAccess.INITIAL;

  // A shard's recovery follows a closure, which a gateway that is cut off from the ledger misses.
  // The copy is therefore void from the sight of a new round until a read that began after it.
  private final Map<Integer, Long> roundsByShard = new HashMap<>();
  private final AtomicLong seenRoundCount = new AtomicLong();
  private volatile long coveredRoundCount;

  // Reads of the ledger are numbered from 1 in the order of their starts.
  private final AtomicLong startedReadNumber = new AtomicLong();
  private final AtomicLong requestedReadNumber = new AtomicLong();
  private volatile long appliedReadNumber;

  /** Creates an authenticator that is not ready until {@link #replaceCredentials} is called. */
  public Authenticator() {}

  /** Creates an authenticator that has no ledger, so that its copy is always current. */
  public Authenticator(List<Credential> credentials) {
    appliedReadNumber = Long.MAX_VALUE;
    replaceCredentials(credentials, Credential::name);
  }

  /** Makes {@code credentials} the only valid ones. Sessions of any other credential end. */
  public synchronized void replaceCredentials(
      List<Credential> credentials, Function<Credential, String> checkpointOwnerGetter) {
    Map<String, Credential> replacement = new HashMap<>();
    for (Credential credential : credentials) {
      checkpointOwnersByHash.put(credential.tokenSha256(), checkpointOwnerGetter.apply(credential));
      Credential other = replacement.put(credential.tokenSha256(), credential);
      if (other != null) {
        throw new IllegalArgumentException(
            "credentials '" + other.name() + "' and '" + credential.name() + "' share a token");
      }
    }
    credentialsByHash = replacement;
    ready = true;
    changeListeners.forEach(Runnable::run);
  }

  /** Returns whether the credentials are known. Until then, no token is valid or invalid. */
  public boolean isReady() {
    return ready && coveredRoundCount == seenRoundCount.get();
  }

  /** Returns why no client is served now, or null. */
  public @Nullable String findRefusal() {
    if (!isReady()) {
      return NOT_READY_MESSAGE;
    }
    return access.closed() ? ClientAccess.CLOSED_MESSAGE : null;
  }

  /** Returns whether the polls that keep this copy current go unanswered. */
  public boolean isLedgerUnreachable() {
    return ledgerUnreachable;
  }

  public void setLedgerUnreachable(boolean unreachable) {
    ledgerUnreachable = unreachable;
  }

  public ClientAccess getAccess() {
    return access;
  }

  /** All sessions end if {@code newAccess} differs from the current access. */
  public void replaceAccess(ClientAccess newAccess) {
    if (!newAccess.equals(access)) {
      access = newAccess;
      changeListeners.forEach(Runnable::run);
    }
  }

  /** Notes the recovery round of a shard's leader, before any request is sent to it. */
  public synchronized void recordShardRound(int shard, long round) {
    if (round > roundsByShard.getOrDefault(shard, 0L)) {
      roundsByShard.put(shard, round);
      seenRoundCount.incrementAndGet();
      changeListeners.forEach(Runnable::run);
    }
  }

  public long getSeenRoundCount() {
    return seenRoundCount.get();
  }

  /** Notes that a read is applied which began at {@code roundCount} seen rounds. */
  public void markRoundsCovered(long roundCount) {
    coveredRoundCount = roundCount;
  }

  /** Asks for a read of the ledger that begins after this call, and returns its number. */
  long requestRead() {
    long readNumber = startedReadNumber.get() + 1;
    requestedReadNumber.accumulateAndGet(readNumber, Math::max);
    return readNumber;
  }

  public boolean isReadRequested() {
    return requestedReadNumber.get() > startedReadNumber.get();
  }

  /** Returns the number of a read of the ledger that begins after this call. */
  public long startRead() {
    return startedReadNumber.incrementAndGet();
  }

  public void markReadApplied(long readNumber) {
    appliedReadNumber = readNumber;
  }

  /** Returns whether the copy is at least as new as the start of read {@code readNumber}. */
  boolean isReadApplied(long readNumber) {
    return appliedReadNumber >= readNumber;
  }

  /** Returns whether this gateway has seen the end of {@code token}. */
  synchronized boolean isRevoked(String token) {
    return checkpointOwnersByHash.containsKey(Credential.hashText(token))
        && findCredential(token) == null;
  }

  /** Compares hashes only, so the time taken reveals nothing about a valid token. */
  public @Nullable Credential findCredential(String token) {
    Credential credential = credentialsByHash.get(Credential.hashText(token));
    return credential != null && isValid(credential) ? credential : null;
  }

  public boolean isValid(Credential credential) {
    return credentialsByHash.containsKey(credential.tokenSha256())
        && !revokedTokenIds.contains(credential.getTokenId());
  }

  /**
   * Invalidates tokens for good, and returns the number of all that this method has invalidated.
   */
  public synchronized int revokeTokens(List<Long> tokenIds) {
    if (revokedTokenIds.addAll(tokenIds)) {
      changeListeners.forEach(Runnable::run);
    }
    return revokedTokenIds.size();
  }

  /** {@code credential} must have been valid at some time. */
  public String getCheckpointOwner(Credential credential) {
    return Objects.requireNonNull(checkpointOwnersByHash.get(credential.tokenSha256()));
  }

  /** {@code listener} runs on the thread that makes a change. */
  public void addChangeListener(Runnable listener) {
    changeListeners.add(listener);
  }
}
