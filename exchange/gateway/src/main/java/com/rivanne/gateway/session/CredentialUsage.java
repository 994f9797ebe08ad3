package com.rivanne.gateway.session;

import com.rivanne.cluster.credential.Credential;
import com.rivanne.gateway.context.LoopContext;
import com.rivanne.gateway.limits.CredentialLimits;
import com.rivanne.transport.RateLimiter;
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
  private final int requestWindow;
  private final int queryWindow;
  private final RateLimiter workLimiter;
  private final RateLimiter logonLimiter;
  private final RateLimiter marketEventLimiter;
  private final RateLimiter reportLimiter;
  private int forwardedQueryCount;
  private int sessionCount;
  private int shardQueryCount;

  CredentialUsage(LoopContext context, Credential credential) {
    this.credential = credential;
    CredentialLimits limits = context.limits().credential();
    int weight =
        limits.computeWeight(credential.firms().getFirmCount(), context.cluster().firmCount());
    long nowNs = context.loop().getTimeNs();
    requestCounts = new int[context.cluster().getShardCount()];
    requestWindow = weight * limits.requestWindow();
    queryWindow = weight * limits.queryWindow();
    marketEventLimiter =
        new RateLimiter(weight * MARKET_EVENTS_PER_SECOND, MARKET_EVENT_BURST_NS, nowNs);
    workLimiter =
        new RateLimiter((long) weight * limits.workUnitsPerSecond(), WORK_BURST_NS, nowNs);
    logonLimiter = new RateLimiter((long) weight * limits.logonsPerSecond(), LOGON_BURST_NS, nowNs);
    reportLimiter =
        new RateLimiter((long) weight * limits.reportsPerSecond(), REPORT_BURST_NS, nowNs);
  }

  public Credential getCredential() {
    return credential;
  }

  public int getRequestWindow() {
    return requestWindow;
  }

  RateLimiter getWorkLimiter() {
    return workLimiter;
  }

  RateLimiter getMarketEventLimiter() {
    return marketEventLimiter;
  }

  RateLimiter getLogonLimiter() {
    return logonLimiter;
  }

  RateLimiter getReportLimiter() {
    return reportLimiter;
  }

  public boolean canForwardQuery() {
    return forwardedQueryCount < queryWindow;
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
}
