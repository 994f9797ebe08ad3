package com.rivanne.server;

import static org.assertj.core.api.Assertions.assertThat;

import com.rivanne.transport.NodeEvent;
import java.time.Instant;
import java.time.InstantSource;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class NodeEventLogTest {
  private final List<String> lines = new ArrayList<>();
  private Instant now = Instant.EPOCH;
  private final NodeEventLog log =
      new NodeEventLog(
          "gateway-1", ((InstantSource) () -> now).withZone(ZoneOffset.UTC), lines::add);

  @Test
  void shouldKeepClientTextWithinItsField() {
    log.offerEvent(NodeEvent.FIX_LOGON, "sender", "a\"\n", "term", 7L);
    assertThat(lines).as("the caller writes nothing").isEmpty();

    log.writeEvents();

    assertThat(lines)
        .containsExactly(
            "{\"time\":\"1970-01-01T00:00:00.000Z\",\"node\":\"gateway-1\",\"event\":\"fix_logon\","
                + "\"sender\":\"a\\u0022\\u000a\",\"term\":7}");
  }

  @Test
  void shouldLimitEachKindAndCountWhatItDrops() {
    offerLogons(NodeEventLog.BURST + 5);
    log.offerEvent(NodeEvent.OPERATOR_ACTION);
    now = now.plusSeconds(1);
    log.writeEvents();

    assertThat(lines).hasSize(NodeEventLog.BURST + 2);
    assertThat(lines.get(NodeEventLog.BURST)).contains("operator_action");
    assertThat(lines.get(NodeEventLog.BURST + 1))
        .endsWith("\"events_dropped\",\"kind\":\"logon\",\"count\":5}");

    lines.clear();
    offerLogons(NodeEventLog.BURST);
    log.writeEvents();
    assertThat(lines).hasSize(NodeEventLog.RATE_PER_SECOND);
  }

  private void offerLogons(int count) {
    for (int index = 0; index < count; index++) {
      log.offerEvent(NodeEvent.LOGON);
    }
  }
}
