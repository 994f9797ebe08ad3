package com.rivanne.verification.recorder;

import com.rivanne.client.BustReport;
import com.rivanne.client.CancelOnDisconnect;
import com.rivanne.client.ClientOptions;
import com.rivanne.client.MassCancel;
import com.rivanne.client.MassCancelResult;
import com.rivanne.client.Net;
import com.rivanne.client.OrderQuery;
import com.rivanne.client.Report;
import com.rivanne.client.ReportCursor;
import com.rivanne.client.ReportListener;
import com.rivanne.client.Request;
import com.rivanne.client.Result;
import com.rivanne.client.RivanneClient;
import com.rivanne.protocol.FirmSet;
import com.rivanne.protocol.ReportTopic;
import com.rivanne.transport.Endpoint;
import com.rivanne.verification.event.Event;
import com.rivanne.verification.event.Participant;
import java.time.Duration;
import java.util.EnumSet;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Records all calls and callbacks of one participant. A restart replaces the client instance, and
 * keeps only the text of the cursor. Owned by the recorder's event loop.
 */
final class RecordedClient implements ReportListener {
  private static final Duration CONNECT_BACKOFF = Duration.ofMillis(100);

  private final RecorderContext context;
  private final Participant participant;
  private final List<Endpoint.ClientPort> gateways;
  private final String token;
  private Consumer<Report> reportHandler = _ -> {};
  private Consumer<BustReport> bustHandler = _ -> {};
  private ReportCursor storedCursor;
  private @Nullable RivanneClient client;
  private int clientId;
  private long missingReportCount;
  private long highestReportEpoch;
  private long settledEpoch;

  RecordedClient(
      RecorderContext context,
      Participant participant,
      List<Endpoint.ClientPort> gateways,
      String token,
      ReportCursor startCursor) {
    this.context = context;
    this.participant = participant;
    this.gateways = gateways;
    this.token = token;
    storedCursor = startCursor;
  }

  void setReportHandler(Consumer<Report> handler) {
    reportHandler = handler;
  }

  void setBustHandler(Consumer<BustReport> handler) {
    bustHandler = handler;
  }

  boolean isConnected() {
    return client != null;
  }

  /** Announces a report of the reference stream, so that this client knows when it has all. */
  void expectReport(Report report) {
    missingReportCount += participant.selectsReport(report) ? 1 : 0;
    highestReportEpoch = Math.max(highestReportEpoch, report.epoch());
  }

  /** As {@link #expectReport}. */
  void expectBust(BustReport bust) {
    missingReportCount += participant.selectsBust(bust) ? 1 : 0;
    highestReportEpoch = Math.max(highestReportEpoch, bust.epoch());
  }

  boolean isCaughtUp() {
    return isConnected()
        && missingReportCount <= 0
        && (settledEpoch >= highestReportEpoch || !participant.topics().contains(ReportTopic.NETS));
  }

  void connectClient() {
    ClientOptions options =
        ClientOptions.DEFAULT
            .withRetryRefusals(participant.retryRefusals())
            .withCancelOnDisconnect(
                participant.cancelOnDisconnect() ? CancelOnDisconnect.DEFAULT : null);
    context.handleCompletion(
        RivanneClient.connect(context.loop, gateways, token, options),
        this::onConnected,
        _ -> context.scheduleTask(CONNECT_BACKOFF, this::connectClient));
  }

  void restartClient(Duration downtime) {
    context.handleCompletion(
        getClient().getTermination(),
        _ -> context.scheduleTask(downtime, this::connectClient),
        _ -> {});
    closeClient();
  }

  void closeClient() {
    if (client != null) {
      client.close();
      client = null;
    }
  }

  /** The handler is not called if the client fails, which is recorded as its termination. */
  void submitRequest(Request request, Consumer<Result> resultHandler) {
    long sentNs = context.recordEvent(timeNs -> new Event.Sent(timeNs, clientId, request));
    context.handleCompletion(
        getClient().submitRequest(request),
        result -> {
          context.recordEvent(
              timeNs -> new Event.Answered(timeNs, sentNs, result.reason(), result.orderId()));
          resultHandler.accept(result);
        },
        _ -> {});
  }

  void cancelOrders(MassCancel request, Consumer<MassCancelResult> resultHandler) {
    long sentNs = context.takeTimestampNs();
    context.handleCompletion(
        getClient().cancelOrders(request),
        result -> {
          context.recordEvent(
              timeNs ->
                  new Event.MassCancelled(
                      timeNs, sentNs, request, result.reason(), result.cancelledOrderCount()));
          resultHandler.accept(result);
        },
        _ -> {});
  }

  void queryOrders(OrderQuery query) {
    long sentNs = context.takeTimestampNs();
    context.handleCompletion(
        getClient().queryOrders(query),
        matches -> context.recordEvent(timeNs -> new Event.Queried(timeNs, sentNs, query, matches)),
        _ -> context.recordEvent(timeNs -> new Event.Queried(timeNs, sentNs, query, null)));
  }

  @Override
  public void onReport(Report report, ReportCursor cursor) {
    context.recordEvent(timeNs -> new Event.ReportReceived(timeNs, clientId, report));
    storedCursor = cursor;
    missingReportCount--;
    reportHandler.accept(report);
  }

  @Override
  public void onBust(BustReport bust, ReportCursor cursor) {
    context.recordEvent(timeNs -> new Event.BustReceived(timeNs, clientId, bust));
    storedCursor = cursor;
    missingReportCount--;
    bustHandler.accept(bust);
  }

  @Override
  public void onNet(Net net, ReportCursor cursor) {
    context.recordEvent(timeNs -> new Event.NetReceived(timeNs, clientId, net));
    storedCursor = cursor;
  }

  @Override
  public void onEpochSettled(long epoch, ReportCursor cursor) {
    context.recordEvent(timeNs -> new Event.EpochSettled(timeNs, clientId, epoch));
    storedCursor = cursor;
    settledEpoch = epoch;
  }

  private void onConnected(RivanneClient newClient) {
    int newClientId = context.allocateClientId();
    client = newClient;
    clientId = newClientId;
    context.recordEvent(timeNs -> new Event.Connected(timeNs, newClientId, participant));
    Consumer<Throwable> failureHandler =
        failure ->
            context.recordEvent(
                timeNs -> new Event.Terminated(timeNs, newClientId, failure.toString()));
    context.handleCompletion(newClient.getTermination(), _ -> {}, failureHandler);
    // A refused subscription terminates the client.
    var _ =
        newClient.subscribe(
            FirmSet.ofRange(participant.firstFirm(), participant.lastFirm()),
            EnumSet.copyOf(participant.topics()),
            ReportCursor.parse(storedCursor.toString()),
            this);
  }

  private RivanneClient getClient() {
    return Objects.requireNonNull(client, "the client is not connected");
  }
}
