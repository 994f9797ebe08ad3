package com.rivanne.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;

import com.rivanne.client.SessionGroup;
import com.rivanne.cluster.Role;
import com.rivanne.fix.FixLink;
import com.rivanne.fix.FixSession;
import com.rivanne.fix.venue.SharedLimits;
import com.rivanne.fix.venue.Venue;
import com.rivanne.testkit.FixText;
import com.rivanne.testkit.SimulatedHost;
import com.rivanne.transport.EventLoop;
import java.io.IOException;
import java.time.Duration;
import java.time.LocalDateTime;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.function.Executable;
import quickfix.ApplicationAdapter;
import quickfix.ConfigError;
import quickfix.DefaultSessionFactory;
import quickfix.MemoryStoreFactory;
import quickfix.Message;
import quickfix.MessageUtils;
import quickfix.Responder;
import quickfix.Session;
import quickfix.SessionID;
import quickfix.SessionSettings;
import quickfix.UtcTimestampPrecision;
import quickfix.field.BeginString;
import quickfix.field.MsgSeqNum;
import quickfix.field.MsgType;
import quickfix.field.NewSeqNo;
import quickfix.field.OrigSendingTime;
import quickfix.field.Password;
import quickfix.field.PossDupFlag;
import quickfix.field.PossResend;
import quickfix.field.SenderCompID;
import quickfix.field.SendingTime;
import quickfix.field.TargetCompID;
import quickfix.field.Text;
import quickfix.field.TransactTime;
import quickfix.field.converter.UtcTimestampConverter;

/**
 * A stock QuickFIX/J initiator session with dictionary validation, connected to a {@link
 * FixSession} on a simulated gateway. It reconnects to a random gateway.
 */
final class SimulatedInitiator extends ApplicationAdapter implements AutoCloseable {
  /** The default of {@link #parseFields}, which an engine replaces with its own time. */
  static final String TRANSACT_TIME = "20250101-00:00:00";

  // SendingTime must follow the real clock, but TransactTime can follow the simulated one.
  private static final LocalDateTime TRANSACT_TIME_ORIGIN = LocalDateTime.of(2025, 6, 1, 0, 0);

  // The gateway accepts a SendingTime only within 120 s of the real time.
  private static final Duration MAX_CLOCK_DEVIATION = Duration.ofSeconds(80);
  private static final Duration TICK = Duration.ofMillis(50);

  final List<Message> received = new ArrayList<>();
  final List<String> logoutTexts = new ArrayList<>();
  // The MsgSeqNums of the gateway's Logons, including those that the engine finds too low.
  final List<Integer> logonSequences = new ArrayList<>();
  final Map<Integer, String> logonFields =
      new HashMap<>(Map.of(Password.FIELD, SimulatedCluster.TOKEN));
  final Session session;
  List<SimulatedNode> gateways;
  // Null gives each connection its own limits.
  SharedLimits limits;
  // How long before it is sent a request is created.
  Duration requestAge = Duration.ZERO;
  boolean transactTimeEqualsSendingTime;
  // SendingTime and TransactTime are this far ahead of the simulated time.
  Duration clockError = Duration.ZERO;
  boolean sendingTimeHasFraction = true;
  boolean transactTimeHasFraction = true;
  boolean sendsBeforeLogonAnswer;
  boolean gapFillHasPossDup = true;
  // Delays a connection's input from its first TestRequest on.
  Duration testRequestDelay = Duration.ZERO;
  int gatewayCloseCount;
  // The simulated time of each application message that the engine has resent.
  final List<Long> resendTimesNs = new ArrayList<>();
  private LocalDateTime clockOrigin;
  private final RunContext run;
  private final SimulatedCluster cluster;
  private final Choices choices;
  private final List<Message> sentRejects = new ArrayList<>();
  private final Map<Integer, Long> sendTimesNs = new HashMap<>();
  private Duration outputDelay = Duration.ZERO;
  private SimulatedLink link;
  private int logonSequence;
  private int gapFilledCount;
  private boolean connecting = true;

  /** {@code enabledSettings} are names of QuickFIX/J's boolean settings. */
  SimulatedInitiator(
      RunContext run,
      SimulatedCluster cluster,
      String sender,
      String target,
      String... enabledSettings) {
    this.run = run;
    this.cluster = cluster;
    gateways = cluster.getNodes(Role.GATEWAY);
    clockOrigin =
        LocalDateTime.now(ZoneOffset.UTC).minusNanos(run.simulator().getTimeNs()).withNano(0);
    choices = run.createChoices();
    SessionSettings settings = new SessionSettings();
    settings.setString("ConnectionType", "initiator");
    settings.setLong("HeartBtInt", 600);
    settings.setLong("LogonTimeout", 600);
    settings.setLong("ReconnectInterval", 0);
    settings.setBool("NonStopSession", true);
    List.of(enabledSettings).forEach(name -> settings.setBool(name, true));
    var id = new SessionID("FIX.4.4", sender, target, Long.toString(choices.random().nextLong()));
    try {
      session =
          new DefaultSessionFactory(this, new MemoryStoreFactory(), null).create(id, settings);
    } catch (ConfigError e) {
      throw new AssertionError(e);
    }
    run.schedule(TICK, this::runTick);
  }

  /** Parses fields such as {@code 35=D|11=a}, and adds a TransactTime where one is required. */
  static Message parseFields(String fields) {
    Message message = new Message();
    for (String field : fields.split("\\|", -1)) {
      String[] parts = field.split("=", 2);
      int tag = Integer.parseInt(parts[0]);
      (tag == MsgType.FIELD || tag == PossResend.FIELD ? message.getHeader() : message)
          .setString(tag, parts[1]);
    }
    if (!message.isSetField(TransactTime.FIELD) && fields.matches("35=[DFGq]\\|.*")) {
      message.setString(TransactTime.FIELD, TRANSACT_TIME);
    }
    return message;
  }

  /** Returns a field of the header or the body, or an empty string. */
  static String getField(Message message, int tag) {
    return message
        .getHeader()
        .getOptionalString(tag)
        .or(() -> message.getOptionalString(tag))
        .orElse("");
  }

  static Venue createVenue(RunContext run, SimulatedNode gateway) {
    return createVenue(run, gateway, new SharedLimits(4 << 20));
  }

  static Venue createVenue(RunContext run, SimulatedNode gateway, SharedLimits limits) {
    EventLoop loop = gateway.getHost().getEventLoop(0);
    return new Venue(
        loop,
        SessionGroup.createForRelay(loop),
        run.simulator().getClientPort(gateway.getId()),
        () -> gateway.getGateway().getLatestTradingDay(),
        limits,
        "USD");
  }

  /** Adds the current TransactTime, so that sending the result again is a repeat. */
  String addTransactTime(String fields) {
    return fields + "|60=" + readTransactTime();
  }

  /** While there is no connection, the engine stores the message for a resend. */
  void sendMessage(String fields) {
    Message message = parseFields(fields);
    if (!session.send(message) && sendsBeforeLogonAnswer && session.isLogonSent()) {
      link.send(message.toString());
    }
  }

  /** Sends the body's fields in exactly the given order, which QuickFIX/J would change. */
  void sendVerbatim(String messageType, String body) throws IOException {
    int sequence = session.getExpectedSenderNum();
    session.setNextSenderMsgSeqNum(sequence + 1);
    SessionID id = session.getSessionID();
    link.send(
        FixText.encodeMessage(
            "35=%s|34=%d|49=%s|56=%s|%s|"
                .formatted(
                    messageType, sequence, id.getSenderCompID(), id.getTargetCompID(), body)));
  }

  /** Sends a request under a new MsgSeqNum with PossDupFlag, which QuickFIX/J would remove. */
  void sendWithPossDup(String fields) throws IOException {
    link.send(storeWithPossDup(fields));
  }

  /** As {@link #sendWithPossDup}, but only a resend delivers the message. Returns its text. */
  String storeWithPossDup(String fields) throws IOException {
    Message message = parseFields(fields);
    Message.Header header = message.getHeader();
    SessionID id = session.getSessionID();
    int sequence = session.getExpectedSenderNum();
    session.setNextSenderMsgSeqNum(sequence + 1);
    header.setString(BeginString.FIELD, id.getBeginString());
    header.setString(SenderCompID.FIELD, id.getSenderCompID());
    header.setString(TargetCompID.FIELD, id.getTargetCompID());
    header.setInt(MsgSeqNum.FIELD, sequence);
    header.setBoolean(PossDupFlag.FIELD, true);
    applySimulatedClock(message);
    header.setString(OrigSendingTime.FIELD, getField(message, SendingTime.FIELD));
    session.getStore().set(sequence, message.toString());
    return message.toString();
  }

  void setConnecting(boolean value) {
    connecting = value;
  }

  /** Call while there is no connection. */
  void resetSequences() {
    assertDoesNotThrow(() -> session.getStore().reset());
  }

  /** Ends the connection behind the messages in transit, and does not reconnect. */
  void endConnection(boolean sendsLogout) {
    connecting = false;
    if (sendsLogout) {
      session.generateLogout();
    } else {
      assertDoesNotThrow(() -> session.disconnect("closed by the initiator", false));
    }
  }

  /** Makes the current connection lose what the gateway sends from now on. */
  void dropInput() {
    link.inputLost = true;
  }

  /** Makes the link unwritable when the gateway sends its next ExecutionReport. */
  void pauseAfterNextReport() {
    link.pausesAfterReport = true;
  }

  /** Delays what is sent from now on. A delay must not shrink while messages are in transit. */
  void setOutputDelay(Duration delay) {
    outputDelay = delay;
  }

  void setWritable(boolean writable) {
    link.writable = writable;
    link.loop.execute(link.acceptor::onWritable);
  }

  /** Loses whatever is in transit. Without {@code gatewayNotices}, that end stays open. */
  void dropConnection(boolean gatewayNotices) {
    if (link != null) {
      link.inputLost = true;
      link.outputLost = true;
      if (gatewayNotices) {
        SimulatedLink cut = link;
        cut.loop.execute(() -> cut.acceptor.close());
      }
      assertDoesNotThrow(() -> session.disconnect("cut", false));
    }
  }

  @Override
  public void toAdmin(Message message, SessionID id) {
    applySimulatedClock(message);
    int sequence = Integer.parseInt(getField(message, MsgSeqNum.FIELD));
    if (getField(message, MsgType.FIELD).equals(MsgType.LOGON)) {
      logonSequence = sequence;
    }
    switch (getField(message, MsgType.FIELD)) {
      case MsgType.LOGON ->
          logonFields.forEach(
              (tag, value) ->
                  (tag == SendingTime.FIELD ? message.getHeader() : message).setString(tag, value));
      case MsgType.SEQUENCE_RESET -> {
        gapFilledCount +=
            Math.max(
                0,
                Math.min(logonSequence, Integer.parseInt(getField(message, NewSeqNo.FIELD)))
                    - sequence);
        if (!gapFillHasPossDup && sequence > logonSequence) {
          message.getHeader().removeField(PossDupFlag.FIELD);
          message.getHeader().removeField(OrigSendingTime.FIELD);
        }
      }
      case MsgType.REJECT -> sentRejects.add(message);
      default -> {}
    }
  }

  @Override
  public void toApp(Message message, SessionID id) {
    applySimulatedClock(message);
    Message.Header header = message.getHeader();
    int sequence = Integer.parseInt(getField(message, MsgSeqNum.FIELD));
    LocalDateTime now = readClock();
    long nowNs = run.simulator().getTimeNs();
    if (header.isSetField(OrigSendingTime.FIELD)) {
      resendTimesNs.add(nowNs);
      long ageNs = nowNs - sendTimesNs.getOrDefault(sequence, nowNs);
      header.setUtcTimeStamp(OrigSendingTime.FIELD, now.minusNanos(ageNs), sendingTimeHasFraction);
    } else {
      sendTimesNs.put(sequence, nowNs);
    }
  }

  @Override
  public void fromAdmin(Message message, SessionID id) {
    switch (getField(message, MsgType.FIELD)) {
      case MsgType.LOGOUT -> logoutTexts.add(getField(message, Text.FIELD));
      case MsgType.REJECT -> received.add(message);
      default -> {}
    }
  }

  @Override
  public void fromApp(Message message, SessionID id) {
    received.add(message);
  }

  @Override
  public void close() throws IOException {
    session.close();
    assertThat(sentRejects).as("messages that failed validation").isEmpty();
  }

  /** Returns how many MsgSeqNums before a Logon were gap-filled, as that of a refused Logon is. */
  int getGapFilledCount() {
    return gapFilledCount;
  }

  SimulatedNode getGateway() {
    return cluster.getNodes().get(link.gatewayId);
  }

  /** The engine's clock is the real one, which does not advance with the simulated time. */
  private void applySimulatedClock(Message message) {
    LocalDateTime now = readClock();
    Message.Header header = message.getHeader();
    header.setUtcTimeStamp(SendingTime.FIELD, now, sendingTimeHasFraction);
    if (header.isSetField(OrigSendingTime.FIELD)) {
      header.setUtcTimeStamp(OrigSendingTime.FIELD, now, sendingTimeHasFraction);
    } else if (getField(message, TransactTime.FIELD).equals(TRANSACT_TIME)) {
      message.setString(TransactTime.FIELD, readTransactTime());
    }
  }

  private String readTransactTime() {
    LocalDateTime now =
        transactTimeEqualsSendingTime
            ? readClock()
            : TRANSACT_TIME_ORIGIN.plusNanos(run.getTimeNs()).plus(clockError);
    return UtcTimestampConverter.convert(
        now.minus(requestAge),
        transactTimeHasFraction ? UtcTimestampPrecision.MILLIS : UtcTimestampPrecision.SECONDS);
  }

  private LocalDateTime readClock() {
    LocalDateTime now = clockOrigin.plusNanos(run.simulator().getTimeNs());
    Duration deviation = Duration.between(LocalDateTime.now(ZoneOffset.UTC), now);
    if (deviation.abs().compareTo(MAX_CLOCK_DEVIATION) > 0) {
      clockOrigin = clockOrigin.minus(deviation);
      now = now.minus(deviation);
    }
    return now.plus(clockError);
  }

  private void runTick() {
    if (link != null && !link.host.isAlive()) {
      dropConnection(false);
    }
    SimulatedNode gateway = choices.pickOne(gateways);
    if (connecting && !session.hasResponder() && gateway.isRunning()) {
      link = new SimulatedLink(gateway);
      session.setResponder(link);
    }
    assertDoesNotThrow(() -> session.next());
    run.schedule(TICK, this::runTick);
  }

  private final class SimulatedLink implements Responder, FixLink {
    private final int gatewayId;
    private final SimulatedHost host;
    private final EventLoop loop;
    private final Duration latency = choices.drawDuration(0.1, 20);
    private FixSession acceptor;
    private Duration inputDelay = Duration.ZERO;
    private boolean inputLost;
    private boolean outputLost;
    private boolean writable = true;
    private boolean pausesAfterReport;

    SimulatedLink(SimulatedNode gateway) {
      gatewayId = gateway.getId();
      host = gateway.getHost();
      loop = host.getEventLoop(0);
      Venue venue = limits == null ? createVenue(run, gateway) : createVenue(run, gateway, limits);
      loop.execute(() -> acceptor = new FixSession(venue, this));
    }

    @Override
    public boolean send(String message) {
      deliverOutput(() -> acceptor.onMessage(message));
      return true;
    }

    @Override
    public void disconnect() {
      inputLost = true;
      deliverOutput(() -> acceptor.close());
    }

    @Override
    public String getRemoteAddress() {
      return "gateway";
    }

    @Override
    public void sendMessage(String message) {
      String messageType = MessageUtils.getStringField(message, MsgType.FIELD);
      if (messageType.equals(MsgType.LOGON)) {
        logonSequences.add(Integer.valueOf(MessageUtils.getStringField(message, MsgSeqNum.FIELD)));
      }
      if (messageType.equals(MsgType.TEST_REQUEST)) {
        inputDelay = testRequestDelay;
      }
      if (pausesAfterReport && messageType.equals(MsgType.EXECUTION_REPORT)) {
        pausesAfterReport = false;
        writable = false;
        acceptor.onWritable();
      }
      deliverInput(() -> session.next(MessageUtils.parse(session, message)));
    }

    @Override
    public boolean isWritable() {
      return writable;
    }

    @Override
    public void setReadingEnabled(boolean enabled) {}

    @Override
    public void close() {
      gatewayCloseCount++;
      deliverInput(() -> session.disconnect("closed by the gateway", false));
    }

    private void deliverOutput(Runnable delivery) {
      run.schedule(
          latency.plus(outputDelay),
          () -> {
            if (!outputLost) {
              loop.execute(delivery);
            }
          });
    }

    private void deliverInput(Executable delivery) {
      run.schedule(
          latency.plus(inputDelay),
          () -> {
            if (!inputLost) {
              assertDoesNotThrow(delivery);
            }
          });
    }
  }
}
