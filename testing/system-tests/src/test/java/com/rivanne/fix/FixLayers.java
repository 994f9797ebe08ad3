package com.rivanne.fix;

import com.rivanne.fix.message.FixFrameDecoder;
import com.rivanne.fix.message.InvalidFieldException;
import com.rivanne.fix.message.MessageParser;
import com.rivanne.fix.session.FixEngine;
import com.rivanne.fix.session.RecentMessages;
import com.rivanne.fix.session.SessionOptions;
import com.rivanne.fix.session.SessionState;
import io.netty.channel.embedded.EmbeddedChannel;
import java.util.List;
import quickfix.InvalidMessage;
import quickfix.Message;

/** Gives fuzz targets access to the package-private layers below a session. */
public final class FixLayers implements FixEngine.Listener {
  private boolean disconnected;

  private FixLayers() {}

  public static EmbeddedChannel createFramingChannel() {
    return new EmbeddedChannel(new FixFrameDecoder());
  }

  /** Passes a Logon and its successors to an engine, until one is refused. */
  public static void processMessages(List<String> messages) {
    FixLayers listener = new FixLayers();
    try {
      Message logon = MessageParser.parseMessage(messages.getFirst());
      SessionOptions options = SessionOptions.parseLogon(logon);
      FixEngine engine =
          new FixEngine(logon, new RecentMessages(SessionState.INITIAL), listener, () -> 0);
      try {
        engine.acceptLogon(logon, options.heartbeatSeconds());
        for (int index = 1; index < messages.size() && !listener.disconnected; index++) {
          engine.processMessage(MessageParser.parseMessage(messages.get(index)));
        }
      } finally {
        engine.close();
      }
    } catch (InvalidMessage | InvalidFieldException _) {
      // The specified refusals.
    }
  }

  @Override
  public void onApplicationMessage(Message message) {}

  @Override
  public void onOutput(String message) {}

  @Override
  public void onReject(Message reject) {}

  @Override
  public void onDisconnect() {
    disconnected = true;
  }
}
