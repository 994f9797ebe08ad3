package com.rivanne.simulation;

import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;

import com.rivanne.fix.FixLink;
import com.rivanne.fix.FixSession;
import com.rivanne.fix.venue.SharedLimits;
import com.rivanne.testkit.FixText;
import com.rivanne.transport.EventLoop;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import quickfix.DataDictionary;
import quickfix.Message;
import quickfix.field.MsgSeqNum;
import quickfix.field.MsgType;
import quickfix.field.TestReqID;

/**
 * A FIX initiator whose sequence numbers a test controls. Unlike QuickFIX/J, it answers each
 * TestRequest at once, also across a gap, and sends no ResendRequest by itself.
 */
final class ScriptedInitiator {
  private static final DataDictionary DICTIONARY =
      assertDoesNotThrow(() -> new DataDictionary("FIX44.xml"));
  private static final Duration EXCHANGE_DURATION = Duration.ofMillis(1500);

  String beginString = "FIX.4.4";
  int heartbeatSeconds = 600;
  int nextSequence = 1;
  int nextExpectedSequence = 1;
  boolean answersTestRequests = true;
  // Whether the gateway's socket shows traffic that the gateway has not read.
  boolean socketActive;
  SharedLimits limits;
  Consumer<Message> messageObserver = _ -> {};
  private final RunContext run;
  private final String sender;
  private final int firm;
  // Everything but TestRequests.
  private final List<Message> received = new ArrayList<>();
  private Link link;
  private boolean closedByGateway;

  ScriptedInitiator(RunContext run, String sender, int firm) {
    this.run = run;
    this.sender = sender;
    this.firm = firm;
  }

  /** Connects to {@code gateway}, and sends a Logon with further {@code fields}. */
  List<Message> logOn(SimulatedNode gateway, String... fields) {
    sendLogon(gateway, fields);
    return receiveMessages();
  }

  /** As {@link #logOn}, but does not advance the simulated time. */
  void sendLogon(SimulatedNode gateway, String... fields) {
    link = new Link(gateway);
    closedByGateway = false;
    sendMessage(
        "35=A|98=0|108=%d|554=%s|7001=%d|%s"
            .formatted(heartbeatSeconds, SimulatedCluster.TOKEN, firm, String.join("|", fields)));
  }

  boolean isClosedByGateway() {
    return closedByGateway;
  }

  /** Makes the gateway's output buffer full. */
  void stopReading() {
    answersTestRequests = false;
    link.writable = false;
    link.loop.execute(link.acceptor::onWritable);
    receiveMessages();
  }

  boolean isGatewayReading() {
    return link.readingEnabled;
  }

  void disconnect() {
    closeSocket();
    receiveMessages();
  }

  /** As {@link #disconnect}, but does not advance the simulated time. */
  void closeSocket() {
    Link current = link;
    current.disconnected = true;
    current.loop.execute(() -> current.acceptor.close());
  }

  /** Sends {@code fields}, such as {@code 35=0}, and returns what arrives in the next 1.5 s. */
  List<Message> exchangeMessage(String fields) {
    sendMessage(fields);
    return receiveMessages();
  }

  void sendMessage(String fields) {
    String header = "|34=%d|49=%s|56=RIVANNE|".formatted(nextSequence++, sender);
    String body =
        fields
            + (fields.matches("35=[DFGq]\\|.*")
                ? "|60=" + SimulatedInitiator.TRANSACT_TIME + "|"
                : "|");
    String text =
        FixText.encodeMessage(beginString, body.replace("||", "|").replaceFirst("\\|", header));
    sendText(text);
  }

  /** Passes {@code text} to the session as one frame. */
  void sendText(String text) {
    Link current = link;
    current.loop.execute(() -> current.acceptor.onMessage(text));
  }

  /** Returns the messages since the last call, after 1.5 s. */
  List<Message> receiveMessages() {
    run.simulator().runFor(EXCHANGE_DURATION);
    List<Message> messages = List.copyOf(received);
    received.clear();
    return messages;
  }

  private void handleMessage(String text) throws Exception {
    Message message = new Message(text, DICTIONARY);
    DICTIONARY.validate(message);
    nextExpectedSequence = message.getHeader().getInt(MsgSeqNum.FIELD) + 1;
    if (!message.getHeader().getString(MsgType.FIELD).equals(MsgType.TEST_REQUEST)) {
      received.add(message);
      messageObserver.accept(message);
    } else if (answersTestRequests) {
      sendMessage("35=0|112=" + message.getString(TestReqID.FIELD));
    }
  }

  private final class Link implements FixLink {
    private final EventLoop loop;
    private FixSession acceptor;
    private boolean disconnected;
    private boolean writable = true;
    private boolean readingEnabled = true;

    Link(SimulatedNode gateway) {
      var venue =
          limits == null
              ? SimulatedInitiator.createVenue(run, gateway)
              : SimulatedInitiator.createVenue(run, gateway, limits);
      loop = venue.loop();
      loop.execute(() -> acceptor = new FixSession(venue, this));
    }

    @Override
    public void sendMessage(String text) {
      if (!disconnected) {
        run.schedule(Duration.ZERO, () -> assertDoesNotThrow(() -> handleMessage(text), text));
      }
    }

    @Override
    public boolean isWritable() {
      return writable;
    }

    @Override
    public long getPeerIdleTimeNs() {
      return socketActive ? 0 : Long.MAX_VALUE;
    }

    @Override
    public void setReadingEnabled(boolean enabled) {
      readingEnabled = enabled;
    }

    @Override
    public void close() {
      closedByGateway = true;
    }
  }
}
