package com.rivanne.gateway.session;

import com.rivanne.cluster.credential.Credential;
import com.rivanne.gateway.context.LoopContext;
import com.rivanne.gateway.limits.CredentialLimits;
import com.rivanne.transport.RateLimiter;
import java.util.Arrays;
import java.util.concurrent.TimeUnit;

/**
 * What all sessions of one credential hold of a loop's shared limits. Shares go by credential so
 * that opening more connections gains a flooding client nothing. Loop-owned.
 */
public final class CredentialUsage {
  private static final long WORK_BURST_NS = TimeUnit.MILLISECONDS.toNanos(200);
  private static final long LOGON_BURST_NS = TimeUnit.SECONDS.toNanos(4);
  private static final long MARKET_EVENTS_PER_SECOND = 20_000_000;
  private static final long MARKET_EVENT_BURST_NS = TimeUnit.MILLISECONDS.toNanos(200);
  private static final long REPORT_BURST_NS = TimeUnit.MILLISECONDS.toNanos(20);

  private final Credential credential;
  private final int[] requestCounts;
  private final LoopContext context;
  private final String checkpointOwner;
  private Allowance allowance;
  private boolean revoked;
  private int forwardedQueryCount;
  private int sessionCount;
  private int shardQueryCount;

  CredentialUsage(LoopContext context, Credential credential) {
    this.credential = credential;
    this.context = context;
    checkpointOwner = context.authenticator().getCheckpointOwner(credential);
    requestCounts = new int[context.cluster().getShardCount()];
    allowance = Allowance.create(context, computeWeight(context, credential));
  }

  /** Call when the number of listed firms has changed. */
  void updateWeight() {
    int weight = computeWeight(context, credential);
    if (weight != allowance.weight()) {
      allowance = Allowance.create(context, weight);
    }
  }

  public Credential getCredential() {
    return credential;
  }

  public int getRequestWindow() {
    return allowance.requestWindow();
  }

  RateLimiter getWorkLimiter() {
    return allowance.workLimiter();
  }

  RateLimiter getMarketEventLimiter() {
    return allowance.marketEventLimiter();
  }

  RateLimiter getLogonLimiter() {
    return allowance.logonLimiter();
  }

  RateLimiter getReportLimiter() {
    return allowance.reportLimiter();
  }

  public boolean canForwardQuery() {
    return forwardedQueryCount < allowance.queryWindow();
  }

  public void addForwardedQueryCount(int change) {
    forwardedQueryCount += change;
  }

  int getSessionCount() {
    return sessionCount;
  }

  void addSessionCount(int change) {
    sessionCount += change;
  }

  public int getRequestCount(int shard) {
    return requestCounts[shard];
  }

  void addRequestCount(int shard, int change) {
    requestCounts[shard] += change;
  }

  public int getShardQueryCount() {
    return shardQueryCount;
  }

  void addShardQueryCount(int change) {
    shardQueryCount += change;
  }

  public String getCheckpointOwner() {
    return checkpointOwner;
  }

  public boolean isRevoked() {
    return revoked;
  }

  void markRevoked() {
    revoked = true;
  }

  boolean hasRequests() {
    return Arrays.stream(requestCounts).anyMatch(count -> count > 0);
  }

  private static int computeWeight(LoopContext context, Credential credential) {
    return context
        .limits()
        .credential()
        .computeWeight(credential.firms().getFirmCount(), context.listing().getFirmCount());
  }

  private record Allowance(
      int weight,
      int requestWindow,
      int queryWindow,
      RateLimiter workLimiter,
      RateLimiter logonLimiter,
      RateLimiter marketEventLimiter,
      RateLimiter reportLimiter) {
    static Allowance create(LoopContext context, int weight) {
      CredentialLimits limits = context.limits().credential();
      long nowNs = context.loop().getTimeNs();
      return new Allowance(
          weight,
          weight * limits.requestWindow(),
          weight * limits.queryWindow(),
          new RateLimiter((long) weight * limits.workUnitsPerSecond(), WORK_BURST_NS, nowNs),
          new RateLimiter((long) weight * limits.logonsPerSecond(), LOGON_BURST_NS, nowNs),
          new RateLimiter(weight * MARKET_EVENTS_PER_SECOND, MARKET_EVENT_BURST_NS, nowNs),
          new RateLimiter((long) weight * limits.reportsPerSecond(), REPORT_BURST_NS, nowNs));
    }
  }
}
