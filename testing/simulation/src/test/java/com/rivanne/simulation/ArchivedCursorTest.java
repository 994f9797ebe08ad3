package com.rivanne.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import com.rivanne.archive.DayCommands;
import com.rivanne.client.ClientOptions;
import com.rivanne.client.ClientSession;
import com.rivanne.client.ReportCursor;
import com.rivanne.client.SessionGroup;
import com.rivanne.client.SessionListener;
import com.rivanne.operator.read.ClusterHistory;
import com.rivanne.protocol.FirmSet;
import com.rivanne.protocol.ReportTopic;
import com.rivanne.protocol.wire.SessionError;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class ArchivedCursorTest {
  private final Scenario scenario = new Scenario(1);
  private final List<SessionError> errors = new ArrayList<>();

  @ParameterizedTest
  @EnumSource
  void shouldRefuseACursorInAnArchivedDay(ReportTopic topic) {
    scenario.awaitResult(
        new DayCommands(new ClusterHistory(scenario.operator, Duration.ofSeconds(5)))
            .closeDay(1, 0));
    scenario.runFor(Duration.ofSeconds(1));
    scenario.archiveNextDay();
    scenario.runFor(Duration.ofSeconds(1));

    ClientSession session = openSession();
    scenario.waitUntil(session::isLoggedOn);
    session.subscribe(FirmSet.of(1), topic.getMask(), ReportCursor.BEGINNING);
    scenario.waitUntil(session::isClosed);

    assertThat(errors)
        .containsExactly(
            new SessionError(
                SessionError.Code.INVALID_CURSOR, "the cursor lies in an archived trading day"));
  }

  private ClientSession openSession() {
    SessionListener listener =
        new SessionListener() {
          @Override
          public void onFailure(SessionError error) {
            errors.add(error);
          }
        };
    return new SessionGroup(scenario.cluster.startClientHost().getEventLoop(0))
        .openSession(
            scenario.cluster.getClientPorts(),
            SimulatedCluster.TOKEN,
            ClientOptions.DEFAULT,
            listener);
  }
}
