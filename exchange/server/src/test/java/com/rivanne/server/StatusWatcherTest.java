package com.rivanne.server;

import static org.assertj.core.api.Assertions.assertThat;

import com.rivanne.cluster.status.Activity;
import com.rivanne.clustertestkit.NodeStatusBuilder;
import com.rivanne.operator.status.NodeReport;
import com.rivanne.protocol.Reason;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;

class StatusWatcherTest {
  private final List<String> events = new ArrayList<>();
  private final StatusWatcher watcher =
      new StatusWatcher((event, fields) -> events.add(event + Arrays.toString(fields)));
  private final Activity activity = new Activity(2);

  @Test
  void shouldLogAnOutageAsOneEpisode() {
    for (int second = 0; second < 12; second++) {
      if (second == 1 || second == 4) {
        activity.recordRefusal(Reason.NO_LEADER);
        activity.recordRefusal(Reason.PRICE_BAND);
      }
      List<Integer> unreachableShards = second >= 1 && second <= 4 ? List.of(1) : List.of();
      var status = new NodeStatusBuilder(2, activity);
      status.tradingDay = 1;
      status.unreachableShards = unreachableShards;
      watcher.onReport(new NodeReport(null, status.build(), ""));
    }
    watcher.onReport(new NodeReport(null, null, "timeout"));

    assertThat(events)
        .containsExactly(
            "REFUSALS_STARTED[reason, no_leader]",
            "SHARDS_UNREACHABLE[shards, [1]]",
            "SHARDS_REACHABLE[]",
            "REFUSALS_ENDED[reason, no_leader, count, 2]",
            "NODE_UNRESPONSIVE[cause, timeout]");
  }
}
