package com.rivanne.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.rivanne.protocol.FirmSet;
import com.rivanne.protocol.Prices;
import com.rivanne.protocol.ReportTopic;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.LongStream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;

class ReportStreamTest {
  private static final Set<ReportTopic> ALL_TOPICS = EnumSet.allOf(ReportTopic.class);

  /** An application that stores the cursor with each event. */
  private static final class Recorder implements ReportListener {
    private final Map<String, List<Long>> numbersByAsset =
        Map.of("AAA", new ArrayList<>(), "BBB", new ArrayList<>(), Net.CASH, new ArrayList<>());
    private String storedCursor;

    Recorder(ReportCursor cursor) {
      storedCursor = cursor.toString();
    }

    RivanneClient startClient(ClientFixture fixture) {
      fixture.venue.startGateways();
      RivanneClient client = fixture.connectClient(ClientOptions.DEFAULT);
      fixture.awaitValue(
          client.subscribe(FakeVenue.FIRMS, ALL_TOPICS, ReportCursor.parse(storedCursor), this));
      return client;
    }

    @Override
    public void onReport(Report report, ReportCursor cursor) {
      numbersByAsset.get(report.instrument()).add(report.fillSequence());
      storedCursor = cursor.toString();
    }

    @Override
    public void onNet(Net net, ReportCursor cursor) {
      numbersByAsset.get(net.asset()).add(Prices.toUnits(net.change()));
      storedCursor = cursor.toString();
    }
  }

  @Property(seed = "9", tries = 100)
  void shouldDeliverEachEventOnceAcrossFailoversAndRestarts(@ForAll long seed) {
    ClientFixture fixture = new ClientFixture(seed);
    publishEvents(fixture, 200);
    Recorder recorder = new Recorder(ReportCursor.BEGINNING);
    RivanneClient client = recorder.startClient(fixture);

    for (int step = 0; step < 20; step++) {
      fixture.runForMs(fixture.random.nextInt(500));
      if (fixture.random.nextBoolean()) {
        fixture.injectRandomFault();
      } else {
        client.close();
        client = recorder.startClient(fixture);
      }
    }
    fixture.venue.startGateways();
    fixture.runForMs(15_000);

    assertThat(recorder.numbersByAsset.values()).containsOnly(listRange(1, 200));
  }

  @Test
  void shouldNotMoveTheStartFromNowWhenItReconnects() {
    ClientFixture fixture = new ClientFixture(3);
    publishEvents(fixture, 10);
    Recorder recorder = new Recorder(ReportCursor.NOW);
    recorder.startClient(fixture);

    fixture.venue.getCurrentGateway().killProcess();
    publishEvents(fixture, 20);
    fixture.runForMs(2_000);

    assertThat(recorder.numbersByAsset.values()).containsOnly(listRange(11, 20));
  }

  @Test
  void shouldReplaceOldestByTheAnnouncedPositions() {
    ClientFixture fixture = new ClientFixture(3);
    fixture.venue.leaderlessShard = 1;
    fixture.venue.lastReportSequence = 1;
    Recorder recorder = new Recorder(ReportCursor.OLDEST);
    recorder.startClient(fixture);
    fixture.runUntil(() -> !recorder.numbersByAsset.get("AAA").isEmpty());

    ReportCursor cursor = ReportCursor.parse(recorder.storedCursor);
    assertThat(cursor.getReportSequences(2)).containsExactly(1, 0);
    assertThat(cursor.getSettledEpoch()).isZero();
  }

  @Test
  void shouldTerminateWhenAListenerThrowsAnError() {
    ClientFixture fixture = new ClientFixture(3);
    publishEvents(fixture, 2);
    RivanneClient client = fixture.connectClient(ClientOptions.DEFAULT);
    var listener =
        new ReportListener() {
          @Override
          public void onReport(Report report, ReportCursor cursor) {
            throw new LinkageError("listener");
          }
        };
    fixture.awaitValue(
        client.subscribe(FakeVenue.FIRMS, ALL_TOPICS, ReportCursor.BEGINNING, listener));
    fixture.runForMs(500);

    assertThat(client.getTermination()).isCompletedExceptionally();
  }

  @Test
  void shouldStayOnItsGatewayWhenItSubscribesFromAStoredCursor() {
    ClientFixture fixture = new ClientFixture(3);
    publishEvents(fixture, 1);
    Recorder recorder = new Recorder(ReportCursor.BEGINNING);
    recorder.startClient(fixture);
    fixture.runForMs(500);
    fixture.venue.getGateway(1).pauseProcess();
    RivanneClient client = fixture.connectClient(ClientOptions.DEFAULT);

    var subscribed =
        client.subscribe(
            FakeVenue.FIRMS, ALL_TOPICS, ReportCursor.parse(recorder.storedCursor), recorder);
    // Simulated time, and half of the default grace period of cancel-on-disconnect.
    fixture.runForMs(1_000);

    assertThat(subscribed).isCompleted();
  }

  @Test
  void shouldPresentTheFillEpochOfAStoredCursor() {
    ClientFixture fixture = new ClientFixture(4);
    publishEvents(fixture, 10);
    Recorder recorder = new Recorder(ReportCursor.BEGINNING);
    RivanneClient client = recorder.startClient(fixture);
    fixture.runForMs(1_000);
    client.close();

    recorder.startClient(fixture);

    assertThat(fixture.venue.logons.getLast().highestFillEpoch()).isEqualTo(10);
  }

  @Test
  void shouldTerminateInsteadOfSkippingAnEventThatTheListenerFailedOn() {
    ClientFixture fixture = new ClientFixture(5);
    publishEvents(fixture, 10);
    RivanneClient client = fixture.connectClient(ClientOptions.DEFAULT);
    List<Report> reports = new ArrayList<>();
    ReportListener listener =
        new ReportListener() {
          @Override
          public void onReport(Report report, ReportCursor cursor) {
            reports.add(report);
            throw new IllegalStateException("database is down");
          }
        };

    fixture.awaitValue(
        client.subscribe(FakeVenue.FIRMS, ALL_TOPICS, ReportCursor.BEGINNING, listener));
    fixture.runForMs(1_000);

    assertThatThrownBy(() -> fixture.awaitValue(client.getTermination()))
        .hasRootCauseMessage("database is down");
    assertThat(reports).hasSize(1);
  }

  @Test
  void shouldRefuseFirmsOutsideTheCredential() {
    ClientFixture fixture = new ClientFixture(6);
    RivanneClient client = fixture.connectClient(ClientOptions.DEFAULT);

    var future =
        client.subscribe(FirmSet.of(11), ALL_TOPICS, ReportCursor.NOW, new ReportListener() {});

    assertThatThrownBy(() -> fixture.awaitValue(future))
        .hasMessageContaining("permitted firms 1-10");
  }

  @Test
  void shouldRefuseADamagedCursor() {
    String text = new ReportCursor(new long[] {500, 600}, 7, 2, 9, 0).toString();
    List<String> damagedTexts =
        new ArrayList<>(List.of("", "not base64!", text.substring(0, 8), text + "AAAA"));
    for (int index = 0; index < text.length() - 1; index++) {
      char replacement = text.charAt(index) == 'B' ? 'C' : 'B';
      damagedTexts.add(text.substring(0, index) + replacement + text.substring(index + 1));
    }

    for (String damaged : damagedTexts) {
      assertThatIllegalArgumentException().isThrownBy(() -> ReportCursor.parse(damaged));
    }
  }

  @Test
  void shouldReadACursorOfFormatOneAsOneOfTheInitialHistory() {
    assertThat(ReportCursor.parse("AQLoB7AJAQAJXE6fqw"))
        .isEqualTo(ReportCursor.ofReports(new long[] {500, 600}, 9, 0));
  }

  /** Makes {@code eventCount} fills of each shard and as many nets available. */
  private static void publishEvents(ClientFixture fixture, int eventCount) {
    fixture.venue.lastReportSequence = eventCount;
    fixture.venue.settledEpoch = eventCount / FakeVenue.NETS_PER_EPOCH;
  }

  private static List<Long> listRange(long first, long last) {
    return LongStream.rangeClosed(first, last).boxed().toList();
  }
}
