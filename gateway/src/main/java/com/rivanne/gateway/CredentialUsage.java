package com.rivanne.gateway;

/**
 * What all sessions of one credential hold of a loop's shared limits. Shares go by credential so
 * that opening more connections gains a flooding client nothing. Loop-owned.
 */
final class CredentialUsage {
  private final int[] requestCounts;
  private int sessionCount;
  private int shardQueryCount;

  CredentialUsage(int shardCount) {
    requestCounts = new int[shardCount];
  }

  int getSessionCount() {
    return sessionCount;
  }

  void addSessionCount(int change) {
    sessionCount += change;
  }

  int getRequestCount(int shard) {
    return requestCounts[shard];
  }

  void addRequestCount(int shard, int change) {
    requestCounts[shard] += change;
  }

  int getShardQueryCount() {
    return shardQueryCount;
  }

  void addShardQueryCount(int change) {
    shardQueryCount += change;
  }
}
