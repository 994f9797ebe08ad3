package com.rivanne.node.matching;

import com.rivanne.cluster.ClusterConfig;
import com.rivanne.cluster.status.Activity;
import com.rivanne.history.RetryCache;
import com.rivanne.matching.RecordWindow;
import com.rivanne.matching.ShardState;
import com.rivanne.node.clock.ClusterClock;
import com.rivanne.node.sealing.Sealer;
import com.rivanne.transport.EventLoop;
import java.util.Map;

/**
 * What the shard replicas of one event loop share.
 *
 * @param startedShards the replicas that the loop owns now, by shard
 */
record MatchingContext(
    EventLoop loop,
    ClusterClock clock,
    ClusterConfig cluster,
    MatchingConfig config,
    ShardService shardService,
    Sealer sealer,
    OperatorServices operatorServices,
    RetryCache retryCache,
    RecordWindow recordWindow,
    Activity activity,
    Map<Integer, ShardState> startedShards,
    ExtraStepBudget extraStepBudget) {
  MatchingContext(
      EventLoop loop,
      ClusterClock clock,
      ClusterConfig cluster,
      MatchingConfig config,
      ShardService shardService,
      Sealer sealer,
      OperatorServices operatorServices,
      RetryCache retryCache,
      RecordWindow recordWindow,
      Activity activity,
      Map<Integer, ShardState> startedShards) {
    this(
        loop,
        clock,
        cluster,
        config,
        shardService,
        sealer,
        operatorServices,
        retryCache,
        recordWindow,
        activity,
        startedShards,
        new ExtraStepBudget());
  }

  /** Returns the time with which to stamp a log entry. */
  long getStampTimeUs() {
    return clock.getStampTimeUs(loop);
  }
}
