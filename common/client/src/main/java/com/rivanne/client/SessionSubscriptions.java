package com.rivanne.client;

import com.rivanne.codec.MalformedDataException;
import com.rivanne.protocol.ExecutionReport;
import com.rivanne.protocol.FirmSet;
import com.rivanne.protocol.Instrument;
import com.rivanne.protocol.NetChange;
import com.rivanne.protocol.ReportTopic;
import com.rivanne.protocol.wire.MessageDecoder;
import com.rivanne.protocol.wire.SessionError;
import com.rivanne.transport.Connection;
import java.util.BitSet;
import java.util.Collection;
import org.jspecify.annotations.Nullable;

/**
 * A session's report stream and market data stream: starts them, resumes them after each logon, and
 * delivers their messages. Owned by the session's event loop.
 */
final class SessionSubscriptions {
  private final LoopResources resources;
  private final GatewayLink link;
  private final SessionLogon logon;
  private final SessionListener listener;
  private @Nullable ReportStream reports;
  private @Nullable MarketStream marketStream;

  SessionSubscriptions(
      LoopResources resources, GatewayLink link, SessionLogon logon, SessionListener listener) {
    this.resources = resources;
    this.link = link;
    this.logon = logon;
    this.listener = listener;
  }

  /** Returns the error with which the session must fail because of {@code cursor}, or null. */
  @Nullable SessionError subscribe(FirmSet firms, int topicMask, ReportCursor cursor) {
    if (reports != null || link.isClosed()) {
      throw new IllegalStateException("session is closed or has a subscription already");
    }
    if (topicMask <= 0 || topicMask > ReportTopic.ALL_MASK) {
      throw new IllegalArgumentException(
          "topicMask " + topicMask + " selects no topic or an unknown one");
    }
    FirmSet permittedFirms = logon.getLogon().permittedFirms();
    if (firms.isEmpty() || !permittedFirms.containsAll(firms)) {
      throw new IllegalArgumentException(
          "firms '"
              + firms
              + "' are not a non-empty subset of the permitted firms "
              + permittedFirms);
    }
    int shardCount = logon.getLogon().referenceData().getShardCount();
    reports =
        new ReportStream(
            firms,
            topicMask,
            cursor,
            shardCount,
            cursor.hasHistory() ? cursor.getHistoryId() : logon.getHistoryId(),
            resources,
            listener);
    SessionError error = cursor.findError(logon.getHistoryId(), logon.getClusterId());
    if (error != null) {
      return error;
    }
    if (cursor.getHighestFillEpoch() > 0 || (cursor.hasHistory() && !logon.isHistoryAnnounced())) {
      // Only a logon carries the epoch that keeps new orders from settling before known fills.
      link.repeatLogon("logging on again with the fill epoch and history ID of the cursor");
    } else {
      resumeReports();
    }
    return null;
  }

  void subscribeMarketData(Collection<Instrument> instruments, boolean omitsDepth) {
    if (marketStream == null) {
      int shardCount = logon.getLogon().referenceData().getShardCount();
      marketStream = new MarketStream(resources, link, shardCount, omitsDepth, listener);
    } else if (marketStream.omitsDepth() != omitsDepth) {
      throw new IllegalStateException("session has a subscription with omitsDepth " + !omitsDepth);
    }
    marketStream.setInstruments(instruments);
  }

  ReportStream requireSubscription() {
    if (reports == null) {
      throw new IllegalStateException("session has no subscription");
    }
    return reports;
  }

  /** Returns whether the gateway sends progress messages to this session. */
  boolean receivesProgress() {
    return reports != null && reports.selectsReports();
  }

  long getHighestFillEpoch() {
    return reports == null ? 0 : reports.getHighestFillEpoch();
  }

  void resumeStreams() {
    resumeReports();
    if (marketStream != null) {
      marketStream.resumeStream();
    }
  }

  void removeInstruments(BitSet instrumentIds) {
    if (marketStream != null) {
      marketStream.removeInstruments(instrumentIds);
    }
  }

  void onMarketData(MessageDecoder decoder) {
    if (marketStream == null) {
      throw new MalformedDataException("gateway sent market data without a subscription");
    }
    marketStream.onMarketData(decoder.readMarketData());
  }

  void onReport(ExecutionReport report) {
    logon.checkInstrument(report.getInstrumentId());
    getSubscribedStream().onReport(report);
  }

  void onNet(NetChange net) {
    if (net.getAsset() != NetChange.CASH) {
      logon.checkInstrument(net.getAsset());
    }
    getSubscribedStream().onNet(net);
  }

  ReportStream getSubscribedStream() {
    if (reports == null) {
      throw new MalformedDataException("gateway sent a report without a subscription");
    }
    return reports;
  }

  private void resumeReports() {
    ReportStream stream = reports;
    if (stream != null && link.isLoggedOn()) {
      Connection connection = link.getConnection();
      resources.encoder.writeSubscribe(connection.beginFrame(), stream.prepareResume());
      connection.endFrame();
      resources.loop.defer(stream::checkEstablished);
    }
  }
}
