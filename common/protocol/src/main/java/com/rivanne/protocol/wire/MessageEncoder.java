package com.rivanne.protocol.wire;

import com.rivanne.codec.ByteWriter;
import com.rivanne.protocol.ClientOrderId;
import com.rivanne.protocol.ExecutionReport;
import com.rivanne.protocol.ExtensionCodec;
import com.rivanne.protocol.FirmExposure;
import com.rivanne.protocol.FirmSet;
import com.rivanne.protocol.GatewayList;
import com.rivanne.protocol.Instrument;
import com.rivanne.protocol.OrderRequest;
import com.rivanne.protocol.Reason;
import com.rivanne.protocol.ReferenceData;
import com.rivanne.protocol.ReferenceRejection;
import com.rivanne.protocol.buffer.WireBuffer;
import com.rivanne.protocol.sbe.CheckpointEncoder;
import com.rivanne.protocol.sbe.ClusterIdentityEncoder;
import com.rivanne.protocol.sbe.CreditQueryEncoder;
import com.rivanne.protocol.sbe.CreditUsageEncoder;
import com.rivanne.protocol.sbe.EpochSettledEncoder;
import com.rivanne.protocol.sbe.GatewayListEncoder;
import com.rivanne.protocol.sbe.HeartbeatEncoder;
import com.rivanne.protocol.sbe.LogonAcceptedEncoder;
import com.rivanne.protocol.sbe.LogonEncoder;
import com.rivanne.protocol.sbe.MarketDataEncoder;
import com.rivanne.protocol.sbe.MessageHeaderEncoder;
import com.rivanne.protocol.sbe.NetEncoder;
import com.rivanne.protocol.sbe.PresenceEncoder;
import com.rivanne.protocol.sbe.ProgressEncoder;
import com.rivanne.protocol.sbe.QueryEncoder;
import com.rivanne.protocol.sbe.QueryResultEncoder;
import com.rivanne.protocol.sbe.ReportEncoder;
import com.rivanne.protocol.sbe.RequestEncoder;
import com.rivanne.protocol.sbe.ResultEncoder;
import com.rivanne.protocol.sbe.SessionErrorEncoder;
import com.rivanne.protocol.sbe.StandbyEncoder;
import com.rivanne.protocol.sbe.SubscribeEncoder;
import com.rivanne.protocol.sbe.SubscribeMarketDataEncoder;
import com.rivanne.protocol.sbe.SwapCheckpointEncoder;
import com.rivanne.protocol.sbe.UnlistedRequestEncoder;
import java.util.List;
import java.util.Objects;

/**
 * Encodes the client protocol's messages, in both directions. Each method appends one frame's
 * payload to a writer. Stateless between calls and not thread-safe; methods that take no record do
 * not allocate.
 */
public final class MessageEncoder {
  // Covers the header, the root block, group headers and two client order IDs of any message.
  private static final ListPosition NO_LISTING = ListPosition.startOf(-1);
  private static final int MAX_FIXED_BYTES = 160;
  private static final int MAX_GROUP_ELEMENT_BYTES = 24;
  private static final int MAX_UTF8_BYTES_PER_CHAR = 3;
  // Stands for every instrument ID that does not fit in a request.
  private static final int UNKNOWN_INSTRUMENT_ID = 0xFFFF;

  // Messages are built here and copied. Wrapping each writer's array would cost a write barrier.
  private final WireBuffer buffer = new WireBuffer(new byte[MAX_FIXED_BYTES]);
  private final MessageHeaderEncoder header = new MessageHeaderEncoder();
  private final HeartbeatEncoder heartbeatEncoder = new HeartbeatEncoder();
  private final RequestEncoder requestEncoder = new RequestEncoder();
  private final ResultEncoder resultEncoder = new ResultEncoder();
  private final ReportEncoder reportEncoder = new ReportEncoder();
  private final ProgressEncoder progressEncoder = new ProgressEncoder();
  private final NetEncoder netEncoder = new NetEncoder();
  private final EpochSettledEncoder epochSettledEncoder = new EpochSettledEncoder();

  public void writeLogon(ByteWriter writer, Logon logon) {
    writeLogon(writer, logon, false);
  }

  /** With {@code acceptsClusterId}, a {@code ClusterIdentity} can precede the answer. */
  public void writeLogon(ByteWriter writer, Logon logon, boolean acceptsClusterId) {
    ensureCapacity(MAX_UTF8_BYTES_PER_CHAR * logon.token().length());
    LogonEncoder encoder =
        new LogonEncoder()
            .wrapAndApplyHeader(buffer, 0, header)
            .streamId(logon.streamId())
            .highestFillEpoch(logon.highestFillEpoch())
            .referenceDigest(logon.referenceDigest())
            .sessionId(logon.sessionId())
            .gracePeriodMs(logon.gracePeriodMs())
            .historyId(logon.historyId())
            .acceptsClusterId((short) (acceptsClusterId ? 1 : 0))
            .token(logon.token());
    appendMessage(writer, encoder.limit());
  }

  public void writeStandby(ByteWriter writer, String token) {
    ensureCapacity(MAX_UTF8_BYTES_PER_CHAR * token.length());
    var encoder = new StandbyEncoder().wrapAndApplyHeader(buffer, 0, header).token(token);
    appendMessage(writer, encoder.limit());
  }

  public void writeClusterIdentity(ByteWriter writer, long clusterId) {
    var encoder =
        new ClusterIdentityEncoder().wrapAndApplyHeader(buffer, 0, header).clusterId(clusterId);
    appendMessage(writer, encoder.limit());
  }

  /** Answers a logon, omitting the instruments if the client's {@code cachedDigest} is current. */
  public void writeLogonAccepted(ByteWriter writer, LogonAccepted accepted, long cachedDigest) {
    ReferenceData referenceData = accepted.referenceData();
    boolean cached = cachedDigest == referenceData.getDigest();
    writeLogonUpdate(writer, accepted, cached ? List.of() : referenceData.getInstruments());
  }

  /** Writes a {@code LogonAccepted} that lists only the new and changed {@code instruments}. */
  public void writeLogonUpdate(
      ByteWriter writer, LogonAccepted accepted, List<Instrument> instruments) {
    ReferenceData referenceData = accepted.referenceData();
    FirmSet firms = accepted.permittedFirms();
    int variableBytes = MAX_GROUP_ELEMENT_BYTES * (firms.getRangeCount() + instruments.size());
    for (Instrument instrument : instruments) {
      variableBytes += MAX_UTF8_BYTES_PER_CHAR * instrument.symbol().length();
    }
    ensureCapacity(variableBytes);
    LogonAcceptedEncoder encoder =
        new LogonAcceptedEncoder()
            .wrapAndApplyHeader(buffer, 0, header)
            .referenceDigest(referenceData.getDigest())
            .tradingDay(accepted.tradingDay())
            .shardCount(referenceData.getShardCount())
            .historyId(accepted.historyId());
    var firmGroup = encoder.permittedFirmsCount(firms.getRangeCount());
    for (int index = 0; index < firms.getRangeCount(); index++) {
      firmGroup.next().firstFirm(firms.getFirstFirm(index)).lastFirm(firms.getLastFirm(index));
    }
    var instrumentGroup = encoder.instrumentsCount(instruments.size());
    for (Instrument instrument : instruments) {
      instrumentGroup
          .next()
          .tickSize(instrument.tickSize())
          .shard(instrument.shard())
          .symbol(instrument.symbol());
    }
    appendMessage(writer, encoder.limit());
  }

  public void writeGatewayList(ByteWriter writer, GatewayList list) {
    ensureCapacity(
        list.addresses().stream()
            .mapToInt(
                address ->
                    MAX_GROUP_ELEMENT_BYTES + MAX_UTF8_BYTES_PER_CHAR * address.host().length())
            .sum());
    var encoder =
        new GatewayListEncoder().wrapAndApplyHeader(buffer, 0, header).revision(list.revision());
    var group = encoder.gatewaysCount(list.addresses().size());
    list.addresses().forEach(address -> group.next().port(address.port()).host(address.host()));
    appendMessage(writer, encoder.limit());
  }

  public void writePresence(ByteWriter writer, Presence presence) {
    var encoder =
        new PresenceEncoder()
            .wrapAndApplyHeader(buffer, 0, header)
            .state((short) presence.state().ordinal())
            .absentMs(presence.absentMs());
    appendMessage(writer, encoder.limit());
  }

  public void writeHeartbeat(ByteWriter writer) {
    heartbeatEncoder.wrapAndApplyHeader(buffer, 0, header);
    appendMessage(writer, heartbeatEncoder.limit());
  }

  public void writeSessionError(ByteWriter writer, SessionError error) {
    ensureCapacity(MAX_UTF8_BYTES_PER_CHAR * error.message().length());
    SessionErrorEncoder encoder =
        new SessionErrorEncoder()
            .wrapAndApplyHeader(buffer, 0, header)
            .code((short) error.code().ordinal())
            .message(error.message());
    appendMessage(writer, encoder.limit());
  }

  public void writeRequest(
      ByteWriter writer, OrderRequest request, long sequence, boolean requiresPredecessor) {
    ClientOrderId id = request.getClientOrderId();
    ClientOrderId originalId = request.getOriginalClientOrderId();
    int wildcardShard = ReferenceData.getWildcardShard(request);
    int target = wildcardShard < 0 ? request.getInstrumentId() : wildcardShard;
    requestEncoder
        .wrapAndApplyHeader(buffer, 0, header)
        .sequence(sequence)
        .clientOrderNumber(id.getNumber())
        .originalOrderNumber(originalId.getNumber())
        .price(request.getPrice())
        .quantity(request.getQuantity())
        .firm(request.getFirm())
        .instrumentId(target == (char) target ? target : UNKNOWN_INSTRUMENT_ID)
        .shardWide((short) (wildcardShard < 0 ? 0 : 1))
        .options((short) WireBits.packOptions(request))
        .tradingDay(request.getTradingDay())
        .attributes((short) WireBits.packAttributes(request, requiresPredecessor));
    appendMessage(writer, MessageHeaderEncoder.ENCODED_LENGTH + RequestEncoder.BLOCK_LENGTH);
    appendText(writer, id);
    appendText(writer, originalId);
    ExtensionCodec.writeExtension(writer, request);
  }

  public void writeResult(
      ByteWriter writer, int shard, long sequence, Reason reason, long orderId, int tradingDay) {
    resultEncoder
        .wrapAndApplyHeader(buffer, 0, header)
        .sequence(sequence)
        .orderId(orderId)
        .shard(shard)
        .reason((short) reason.getCode())
        .tradingDay(tradingDay);
    appendMessage(writer, resultEncoder.limit());
  }

  public void writeSubscribe(ByteWriter writer, Subscribe subscribe) {
    FirmSet firms = subscribe.firms();
    long[] reportSequences = subscribe.reportSequences();
    int flags = subscribe.acceptsPacked() ? WireBits.SUBSCRIBE_ACCEPTS_PACKED : 0;
    int variableBytes = MAX_GROUP_ELEMENT_BYTES * (firms.getRangeCount() + reportSequences.length);
    ensureCapacity(variableBytes);
    SubscribeEncoder encoder =
        new SubscribeEncoder()
            .wrapAndApplyHeader(buffer, 0, header)
            .settledEpoch(subscribe.settledEpoch())
            .topics((short) (subscribe.topicMask() | flags));
    var firmGroup = encoder.firmsCount(firms.getRangeCount());
    for (int index = 0; index < firms.getRangeCount(); index++) {
      firmGroup.next().firstFirm(firms.getFirstFirm(index)).lastFirm(firms.getLastFirm(index));
    }
    var shardGroup = encoder.shardsCount(reportSequences.length);
    for (long reportSequence : reportSequences) {
      shardGroup.next().reportSequence(reportSequence);
    }
    appendMessage(writer, encoder.limit());
  }

  public void writeReport(ByteWriter writer, ExecutionReport report) {
    ClientOrderId id = report.getClientOrderId();
    reportEncoder
        .wrapAndApplyHeader(buffer, 0, header)
        .reportSequence(report.getSequence())
        .epoch(report.getEpoch())
        .time(report.getTimeUs())
        .orderId(report.getOrderId())
        .clientOrderNumber(id.getNumber())
        .price(report.getPrice())
        .quantity(report.getQuantity())
        .remainingQuantity(report.getRemainingQuantity())
        .fillSequence(report.getFillSequence())
        .firm(report.getFirm())
        .instrumentId(report.getInstrumentId())
        .attributes((short) report.getAttributes())
        .putClientOrderText(id.getTextBytes(), 0, id.getTextLength());
    appendMessage(writer, reportEncoder.limit());
  }

  /**
   * States that the selected reports of {@code shard} through {@code reportSequence} were sent.
   *
   * @param openEpoch a lower bound on the epoch of every later report of the shard; may be 0
   */
  public void writeProgress(ByteWriter writer, int shard, long reportSequence, long openEpoch) {
    progressEncoder
        .wrapAndApplyHeader(buffer, 0, header)
        .reportSequence(reportSequence)
        .openEpoch(openEpoch)
        .shard(shard);
    appendMessage(writer, progressEncoder.limit());
  }

  /**
   * Writes one settled change. The rows of an epoch must come in the same order on every
   * connection, because a client that resumes within an epoch skips those that it has received.
   *
   * @param asset an instrument ID, or {@code NetChange.CASH}
   */
  public void writeNet(
      ByteWriter writer, long epoch, int firm, int asset, long changeHigh, long changeLow) {
    netEncoder
        .wrapAndApplyHeader(buffer, 0, header)
        .epoch(epoch)
        .changeLow(changeLow)
        .changeHigh(changeHigh)
        .firm(firm)
        .asset(asset);
    appendMessage(writer, netEncoder.limit());
  }

  /** States that the selected nets of every epoch through {@code epoch} were sent. */
  public void writeEpochSettled(ByteWriter writer, long epoch) {
    epochSettledEncoder.wrapAndApplyHeader(buffer, 0, header).epoch(epoch);
    appendMessage(writer, epochSettledEncoder.limit());
  }

  public void writeQuery(ByteWriter writer, Query query) {
    if (query.rejection() != null) {
      writeUnlistedRequest(writer, query.queryId(), query.rejection());
      return;
    }
    if (query.asksForCredit()) {
      var encoder = new CreditQueryEncoder().wrapAndApplyHeader(buffer, 0, header);
      appendMessage(writer, encoder.queryId(query.queryId()).firm(query.firm()).limit());
      return;
    }
    ListPosition position = Objects.requireNonNullElse(query.listPosition(), NO_LISTING);
    ClientOrderId id = query.clientOrderId();
    QueryEncoder encoder =
        new QueryEncoder()
            .wrapAndApplyHeader(buffer, 0, header)
            .queryId(query.queryId())
            .orderId(query.orderId())
            .clientOrderNumber(id.getNumber())
            .firm(query.firm())
            .instrumentId(query.instrumentId())
            .detailSequence(query.detailSequence())
            .listShard(position.shard() + 1)
            .listScanIndex(position.scanIndex())
            .listTerm(position.term())
            .listAfterSequence(position.afterSequence())
            .listThroughSequence(position.throughSequence())
            .putClientOrderText(id.getTextBytes(), 0, id.getTextLength());
    appendMessage(writer, encoder.limit());
  }

  private void writeUnlistedRequest(ByteWriter writer, long queryId, ReferenceRejection rejection) {
    ensureCapacity(rejection.symbol().length());
    ClientOrderId id = rejection.clientOrderId();
    UnlistedRequestEncoder encoder =
        new UnlistedRequestEncoder()
            .wrapAndApplyHeader(buffer, 0, header)
            .queryId(queryId)
            .clientOrderNumber(id.getNumber())
            .transactTime(rejection.transactTimeUs())
            .firm(rejection.firm())
            .instrumentId(rejection.instrumentId())
            .tradingDay(rejection.tradingDay())
            .putClientOrderText(id.getTextBytes(), 0, id.getTextLength())
            .symbol(rejection.symbol());
    appendMessage(writer, encoder.limit());
  }

  private void writeCreditUsage(ByteWriter writer, long queryId, FirmExposure exposure) {
    CreditUsageEncoder encoder =
        new CreditUsageEncoder()
            .wrapAndApplyHeader(buffer, 0, header)
            .queryId(queryId)
            .grossExposure(exposure.gross())
            .longExposure(exposure.netLong())
            .shortExposure(exposure.netShort())
            .maxGrossExposure(exposure.maxGross())
            .maxNetExposure(exposure.maxNet());
    appendMessage(writer, encoder.limit());
  }

  public void writeQueryResult(ByteWriter writer, QueryResult result) {
    if (result.exposure() != null) {
      writeCreditUsage(writer, result.queryId(), result.exposure());
      return;
    }
    ensureCapacity(2 * MAX_FIXED_BYTES * result.matches().size());
    ListPosition position = Objects.requireNonNullElse(result.listPosition(), NO_LISTING);
    QueryResultEncoder encoder =
        new QueryResultEncoder()
            .wrapAndApplyHeader(buffer, 0, header)
            .queryId(result.queryId())
            .reason((short) result.reason().getCode())
            .archivedDay(result.archivedDay())
            .listShard(position.shard() + 1)
            .listScanIndex(position.scanIndex())
            .listTerm(position.term())
            .listAfterSequence(position.afterSequence())
            .listThroughSequence(position.throughSequence());
    var matchGroup = encoder.matchesCount(result.matches().size());
    for (QueryResult.Match match : result.matches()) {
      OrderTerms terms = match.terms();
      matchGroup
          .next()
          .orderId(match.orderId())
          .filledQuantity(match.filledQuantity())
          .instrumentId(match.instrumentId())
          .status((short) match.status().getCode())
          .reason((short) match.reason().getCode())
          .tradingDay(match.tradingDay())
          .price(terms == null ? 0 : terms.price())
          .remainingQuantity(terms == null ? 0 : terms.remainingQuantity())
          .time(terms == null ? 0 : terms.timeUs())
          .cancelCause((short) (terms == null ? 0 : terms.cancelCause().getCode()))
          .side(
              terms == null
                  ? QueryResultEncoder.MatchesEncoder.sideNullValue()
                  : (short) terms.side().getCode());
      OrderDetails details = match.details();
      var detailGroup = matchGroup.detailsCount(details == null ? 0 : 1);
      if (details != null) {
        detailGroup
            .next()
            .price(details.price())
            .quantity(details.quantity())
            .filledQuantity(details.filledQuantity())
            .filledValueLow(details.filledValue().longValue())
            .filledValueHigh(details.filledValue().shiftRight(Long.SIZE).longValue())
            .side((short) details.side().getCode())
            .cancelCause((short) details.cancelCause().getCode())
            .reportSequence(details.reportSequence())
            .clientOrderId(details.clientOrderId())
            .cancelClientOrderId(details.cancelClientOrderId());
      }
    }
    appendMessage(writer, encoder.limit());
  }

  public void writeSwapCheckpoint(ByteWriter writer, SwapCheckpoint swap) {
    ensureCapacity(SwapCheckpoint.MAX_NAME_BYTES + swap.value().length);
    SwapCheckpointEncoder encoder =
        new SwapCheckpointEncoder()
            .wrapAndApplyHeader(buffer, 0, header)
            .expectedVersion(swap.expectedVersion())
            .name(swap.name())
            .putValue(swap.value(), 0, swap.value().length);
    appendMessage(writer, encoder.limit());
  }

  public void writeCheckpoint(ByteWriter writer, Checkpoint checkpoint) {
    ensureCapacity(SwapCheckpoint.MAX_NAME_BYTES + checkpoint.value().length);
    CheckpointEncoder encoder =
        new CheckpointEncoder()
            .wrapAndApplyHeader(buffer, 0, header)
            .currentVersion(checkpoint.version())
            .limitReached((short) (checkpoint.limitReached() ? 1 : 0))
            .name(checkpoint.name())
            .putValue(checkpoint.value(), 0, checkpoint.value().length);
    appendMessage(writer, encoder.limit());
  }

  public void writeSubscribeMarketData(ByteWriter writer, SubscribeMarketData subscribe) {
    int instrumentCount = subscribe.instrumentIds().cardinality();
    ensureCapacity(Short.BYTES * instrumentCount);
    SubscribeMarketDataEncoder encoder =
        new SubscribeMarketDataEncoder()
            .wrapAndApplyHeader(buffer, 0, header)
            .reportSequence(subscribe.reportSequence())
            .shard(subscribe.shard())
            .omitsDepth((short) (subscribe.omitsDepth() ? 1 : 0));
    var group = encoder.instrumentsCount(instrumentCount);
    subscribe.instrumentIds().stream().forEach(id -> group.next().instrumentId(id));
    appendMessage(writer, encoder.limit());
  }

  public void writeMarketData(ByteWriter writer, MarketData data) {
    MarketDataEncoder encoder =
        new MarketDataEncoder()
            .wrapAndApplyHeader(buffer, 0, header)
            .reportSequence(data.reportSequence())
            .shard(data.shard());
    encoder.eventsCount(data.eventCount());
    appendMessage(writer, encoder.limit());
    data.copyEventsTo(writer);
  }

  /** Grows the buffer, if necessary, for a message with groups or texts of this size. */
  private void ensureCapacity(int maxVariableBytes) {
    int byteCount = MAX_FIXED_BYTES + maxVariableBytes;
    if (byteCount > buffer.getArray().length) {
      buffer.wrap(new byte[byteCount], 0, byteCount);
    }
  }

  /** Appends a text field. The generated encoder would call a copy routine for an empty one too. */
  private static void appendText(ByteWriter writer, ClientOrderId id) {
    writer.writeByte(id.getTextLength());
    if (id.getTextLength() > 0) {
      id.writeText(writer);
    }
  }

  private void appendMessage(ByteWriter writer, int byteCount) {
    writer.writeBytes(buffer.getArray(), 0, byteCount);
  }
}
