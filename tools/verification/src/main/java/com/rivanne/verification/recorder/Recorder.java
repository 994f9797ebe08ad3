package com.rivanne.verification.recorder;

import static com.rivanne.protocol.ReportTopic.FILLS;
import static com.rivanne.protocol.ReportTopic.NETS;
import static com.rivanne.protocol.ReportTopic.ORDER_EVENTS;

import com.rivanne.client.ClientOptions;
import com.rivanne.client.Report;
import com.rivanne.client.ReportCursor;
import com.rivanne.client.ReportListener;
import com.rivanne.client.Request;
import com.rivanne.client.RivanneClient;
import com.rivanne.protocol.FirmSet;
import com.rivanne.protocol.Instrument;
import com.rivanne.protocol.ReportKind;
import com.rivanne.protocol.ReportTopic;
import com.rivanne.protocol.Side;
import com.rivanne.transport.Endpoint;
import com.rivanne.transport.EventLoop;
import com.rivanne.verification.event.Event;
import com.rivanne.verification.event.Participant;
import java.time.Duration;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/**
 * Drives traders and readers through the public client, and records all that they send and receive.
 * They share one event loop, so the order of the events is their real-time order. The public
 * methods are thread-safe.
 */
public final class Recorder {
  /** A recording uses this many of the last firms and of the last instruments. */
  public static final int RESERVED_COUNT = 64;

  private static final List<ReportTopic> ALL_TOPICS = List.of(FILLS, ORDER_EVENTS, NETS);
  private static final int TRADER_COUNT = 6;
  private static final int MAX_PINNED_READER_COUNT = 2;
  private static final Duration LEDGER_POLL_INTERVAL = Duration.ofMillis(200);
  private static final Duration RESTART_INTERVAL = Duration.ofSeconds(3);

  private final RecorderContext context;
  private final RecorderOptions options;
  private final Scope scope;
  private final ReportCursor startCursor;
  private final RequestGenerator generator;
  private final Workload workload;
  private final RecordedOperator operator;
  private final RecordedCredentials credentials;
  private final RecordedAdditions additions;
  private final RecordedDayCloser dayCloser;
  private final RecordedBuster buster;
  private final List<RecordedClient> clients = new ArrayList<>();
  private final Set<String> unreportedSweepIds = new HashSet<>();
  // Connects only at the end, and so shows what has survived all faults.
  private final RecordedClient finalReader;
  private boolean finishing;

  private Recorder(
      RecorderContext context, RecorderOptions options, Scope scope, ReportCursor startCursor) {
    this.context = context;
    this.options = options;
    this.scope = scope;
    this.startCursor = startCursor;
    generator = new RequestGenerator(context, scope, System.currentTimeMillis());
    workload = new Workload(context, generator, addTraders(), options.rate());
    dayCloser = new RecordedDayCloser(context);
    buster = new RecordedBuster(context, options.operator());
    additions = new RecordedAdditions(context, options.credential(), scope);
    credentials = new RecordedCredentials(context, options, scope.lastFirm());
    operator = new RecordedOperator(context, generator, options.operator());
    List<Endpoint.ClientPort> gateways = options.credential().gateways();
    RecordedClient reference = addReader(Participant.REFERENCE_NAME, gateways);
    reference.setReportHandler(this::onReferenceReport);
    reference.setBustHandler(bust -> clients.forEach(client -> client.expectBust(bust)));
    for (int index = 0; index < Math.min(gateways.size(), MAX_PINNED_READER_COUNT); index++) {
      addReader("reader-" + (index + 1), List.of(gateways.get(index)));
    }
    finalReader = addReader("final-reader", gateways);
  }

  /** Starts a recording, which calls {@code output} on {@code loop}. */
  public static CompletableFuture<Recorder> startRecording(
      EventLoop loop, RecorderOptions options, Consumer<Event> output) {
    var context = new RecorderContext(loop, options.seed(), output);
    return RivanneClient.connect(
            loop,
            options.credential().gateways(),
            options.credential().token(),
            ClientOptions.DEFAULT)
        .thenCompose(probe -> startAtCurrentCursor(probe, context, options));
  }

  /**
   * Starts to close the trading days of a new cluster, which expires the orders of all its firms.
   *
   * @param closer closes the given day, and returns its last epoch
   */
  public void startClosingDays(IntFunction<CompletableFuture<Long>> closer) {
    context.loop.execute(() -> dayCloser.scheduleClose(1, closer));
  }

  /**
   * Starts to add up to {@code maxCount} firms and instruments, which cannot be undone.
   *
   * @param adder raises the number of added firms, and of added instruments, to the given one
   */
  public void startAdditions(int maxCount, IntFunction<CompletableFuture<?>> adder) {
    context.loop.execute(() -> additions.startAdding(maxCount, adder));
  }

  public void recordFault(String description) {
    context.loop.execute(
        () -> context.recordEvent(timeNs -> new Event.FaultInjected(timeNs, description)));
  }

  /**
   * Records that all faults have ended. Completes once every instrument has decided a new order.
   */
  public CompletableFuture<@Nullable Void> recordHealing() {
    CompletableFuture<@Nullable Void> progress = new CompletableFuture<>();
    context.loop.execute(
        () -> {
          context.recordEvent(Event.Healed::new);
          Set<Instrument> undecided = new HashSet<>(scope.instruments());
          for (Instrument instrument : scope.instruments()) {
            workload.sendUntilFinal(
                generator.createOrder(instrument.symbol()), () -> undecided.remove(instrument));
          }
          context.runWhen(undecided::isEmpty, () -> progress.complete(null));
        });
    return progress;
  }

  /**
   * Resolves all requests, empties the books and waits for every stream to be complete. After
   * {@code timeout} the record ends without {@link Event.Finished}, which the checker reports.
   */
  public CompletableFuture<@Nullable Void> finishRecording(Duration timeout) {
    CompletableFuture<@Nullable Void> end = new CompletableFuture<>();
    context.loop.execute(
        () -> {
          finishing = true;
          workload.stopSending();
          finalReader.connectClient();
          context.scheduleTask(timeout, () -> closeRecording(end));
          operator.stop();
          credentials.stop();
          additions.stop();
          dayCloser.stop();
          buster.stop();
          context.runWhen(
              () ->
                  workload.isResolved()
                      && operator.isStopped()
                      && credentials.isStopped()
                      && additions.isIdle()
                      && dayCloser.isIdle()
                      && buster.isIdle(),
              () -> sweepBooks(end));
        });
    return end;
  }

  private static CompletableFuture<Recorder> startAtCurrentCursor(
      RivanneClient probe, RecorderContext context, RecorderOptions options) {
    Scope scope = Scope.selectFrom(probe);
    FirmSet firms = FirmSet.ofRange(scope.firstFirm(), scope.lastFirm());
    return scope
        .requireEmptyBooks(probe)
        .thenCompose(
            _ ->
                probe.subscribe(
                    firms, EnumSet.copyOf(ALL_TOPICS), ReportCursor.NOW, new ReportListener() {}))
        .thenApplyAsync(
            cursor -> {
              probe.close();
              Recorder recorder = new Recorder(context, options, scope, cursor);
              recorder.startClients();
              return recorder;
            },
            context.loop);
  }

  private void startClients() {
    context.recordEvent(timeNs -> new Event.Started(timeNs, options.seed(), scope.instruments()));
    clients.stream()
        .filter(client -> !client.equals(finalReader))
        .forEach(RecordedClient::connectClient);
    workload.startSending();
    operator.startNextRestriction();
    credentials.startRotating();
    buster.scheduleBust();
    pollLedger();
    context.scheduleTask(RESTART_INTERVAL, this::restartRandomClient);
  }

  private void pollLedger() {
    long sentNs = context.takeTimestampNs();
    context.handleCompletion(
        options.ledgerReader().get(),
        epoch -> {
          context.recordEvent(timeNs -> new Event.LedgerRead(timeNs, sentNs, epoch));
          context.scheduleTask(LEDGER_POLL_INTERVAL, this::pollLedger);
        },
        _ -> context.scheduleTask(LEDGER_POLL_INTERVAL, this::pollLedger));
  }

  private void restartRandomClient() {
    if (finishing) {
      return;
    }
    RecordedClient client = context.drawElement(clients);
    if (client.isConnected()) {
      client.restartClient(Duration.ofNanos(context.random.nextLong(RESTART_INTERVAL.toNanos())));
    }
    context.scheduleTask(RESTART_INTERVAL, this::restartRandomClient);
  }

  private void onReferenceReport(Report report) {
    clients.forEach(client -> client.expectReport(report));
    if (report.kind() == ReportKind.CANCELLED) {
      unreportedSweepIds.remove(report.clientOrderId());
    } else if (report.kind() == ReportKind.FILL) {
      buster.addFill(report);
    }
  }

  /** The cancelled remainders of an instrument's two sweeps mark the end of its reports. */
  private void sweepBooks(CompletableFuture<@Nullable Void> end) {
    Set<Request> undecided = new HashSet<>();
    for (Instrument instrument : scope.instruments()) {
      for (Side side : Side.values()) {
        Request sweep = generator.createSweep(instrument.symbol(), side);
        undecided.add(sweep);
        unreportedSweepIds.add(sweep.clientOrderId());
        workload.sendUntilFinal(sweep, () -> undecided.remove(sweep));
      }
    }
    context.runWhen(
        () ->
            undecided.isEmpty()
                && unreportedSweepIds.isEmpty()
                && clients.stream().allMatch(RecordedClient::isCaughtUp),
        () -> {
          context.recordEvent(Event.Finished::new);
          closeRecording(end);
        });
  }

  private void closeRecording(CompletableFuture<@Nullable Void> end) {
    context.close();
    clients.forEach(RecordedClient::closeClient);
    end.complete(null);
  }

  /** Each trader sends for all firms, and reads a part of them. Half retry refusals themselves. */
  private List<RecordedClient> addTraders() {
    List<RecordedClient> traders = new ArrayList<>();
    int firmCount = scope.lastFirm() - scope.firstFirm() + 1;
    for (int index = 0; index < TRADER_COUNT; index++) {
      int firstFirm = scope.firstFirm() + index * firmCount / TRADER_COUNT;
      int lastFirm = Math.min(scope.lastFirm(), firstFirm + firmCount / TRADER_COUNT);
      List<ReportTopic> topics = ALL_TOPICS.subList(0, 1 + index % ALL_TOPICS.size());
      var trader =
          new Participant(
              "trader-" + (index + 1), firstFirm, lastFirm, topics, index % 2 == 0, index < 2);
      traders.add(addClient(trader, options.credential().gateways()));
    }
    return traders;
  }

  private RecordedClient addReader(String name, List<Endpoint.ClientPort> gateways) {
    return addClient(
        new Participant(name, scope.firstFirm(), scope.lastFirm(), ALL_TOPICS, false, false),
        gateways);
  }

  private RecordedClient addClient(Participant participant, List<Endpoint.ClientPort> gateways) {
    var client =
        new RecordedClient(
            context, participant, gateways, options.credential().token(), startCursor);
    clients.add(client);
    return client;
  }
}
