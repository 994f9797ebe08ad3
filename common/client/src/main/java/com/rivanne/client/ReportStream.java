package com.rivanne.client;

import com.rivanne.codec.MalformedDataException;
import com.rivanne.protocol.ExecutionReport;
import com.rivanne.protocol.FirmSet;
import com.rivanne.protocol.NetChange;
import com.rivanne.protocol.OrderIds;
import com.rivanne.protocol.ReportTopic;
import com.rivanne.protocol.sbe.ProgressDecoder;
import com.rivanne.protocol.wire.Subscribe;
import java.util.Arrays;

/**
 * The position of a subscription across connections. It advances before each call to the listener,
 * so a cursor taken during the call includes that event. Owned by the session's event loop.
 */
final class ReportStream {
  private final FirmSet firms;
  private final int topicMask;
  private final LoopResources resources;
  private final SessionListener listener;
  private final long[] reportSequences;
  private final long historyId;
  private long settledEpoch;
  private long highestFillEpoch;
  // Nets of the epoch after settledEpoch: those ever delivered, and those that this connection
  // sent.
  private long deliveredNetCount;
  private long receivedNetCount;
  private boolean established;

  ReportStream(
      FirmSet firms,
      int topicMask,
      ReportCursor cursor,
      int shardCount,
      long historyId,
      LoopResources resources,
      SessionListener listener) {
    this.firms = firms;
    this.topicMask = topicMask;
    this.resources = resources;
    this.listener = listener;
    this.historyId = historyId;
    reportSequences = cursor.getReportSequences(shardCount);
    settledEpoch = cursor.getSettledEpoch();
    deliveredNetCount = cursor.getNetCount();
    highestFillEpoch = cursor.getHighestFillEpoch();
  }

  ReportCursor getCursor(long clusterId) {
    return new ReportCursor(
        reportSequences, settledEpoch, deliveredNetCount, highestFillEpoch, historyId, clusterId);
  }

  long getReportSequence(int shard) {
    return reportSequences[shard];
  }

  void setReportSequences(long[] sequences) {
    Arrays.setAll(reportSequences, shard -> sequences[shard]);
  }

  boolean selectsReports() {
    return topicMask != ReportTopic.NETS.getMask();
  }

  long getHighestFillEpoch() {
    return highestFillEpoch;
  }

  /** Returns the message that resumes the stream on a new connection. */
  Subscribe prepareResume() {
    receivedNetCount = 0;
    return new Subscribe(firms, topicMask, reportSequences, settledEpoch, true, true);
  }

  /** Tells the listener, once, that no selected position is still "now" or "oldest". */
  void checkEstablished() {
    if (established) {
      return;
    }
    boolean shardsKnown =
        !selectsReports() || Arrays.stream(reportSequences).allMatch(value -> value >= 0);
    boolean ledgerKnown = !ReportTopic.NETS.isSelectedBy(topicMask) || settledEpoch >= 0;
    if (shardsKnown && ledgerKnown) {
      established = true;
      listener.onSubscribed();
    }
  }

  void onReport(ExecutionReport report) {
    if (advanceShard(OrderIds.getShard(report.getOrderId()), report.getSequence())) {
      if (report.isFill()) {
        highestFillEpoch = Math.max(highestFillEpoch, report.getEpoch());
      }
      resources.recordEvent();
      if (report.isBust()) {
        listener.onBust(report);
      } else {
        listener.onReport(report);
      }
    }
  }

  void onProgress(ProgressDecoder progress) {
    advanceShard(progress.shard(), progress.reportSequence());
    resources.recordEvent();
    listener.onProgress(progress.shard(), progress.openEpoch());
    checkEstablished();
  }

  void onNet(NetChange net) {
    if (net.getEpoch() <= settledEpoch) {
      return;
    }
    // Nets come in epoch order, so the earlier epochs are complete.
    onEpochSettled(net.getEpoch() - 1);
    if (++receivedNetCount > deliveredNetCount) {
      deliveredNetCount = receivedNetCount;
      resources.recordEvent();
      listener.onNet(net);
    }
  }

  void onEpochSettled(long epoch) {
    if (epoch > settledEpoch) {
      settledEpoch = epoch;
      deliveredNetCount = 0;
      receivedNetCount = 0;
      resources.recordEvent();
      listener.onEpochSettled(epoch);
      checkEstablished();
    }
  }

  /** Returns whether {@code sequence} is new. */
  private boolean advanceShard(int shard, long sequence) {
    if (shard >= reportSequences.length) {
      throw new MalformedDataException("unknown shard " + shard);
    }
    if (sequence <= reportSequences[shard]) {
      return false;
    }
    reportSequences[shard] = sequence;
    return true;
  }
}
