package com.rivanne.protocol.wire;

import com.rivanne.codec.ByteReader;
import com.rivanne.codec.MalformedDataException;
import com.rivanne.protocol.CancelCause;
import com.rivanne.protocol.ClientOrderId;
import com.rivanne.protocol.DaySource;
import com.rivanne.protocol.ExecutionReport;
import com.rivanne.protocol.ExtensionCodec;
import com.rivanne.protocol.FirmExposure;
import com.rivanne.protocol.FirmSet;
import com.rivanne.protocol.GatewayList;
import com.rivanne.protocol.Instrument;
import com.rivanne.protocol.NetChange;
import com.rivanne.protocol.OrderIds;
import com.rivanne.protocol.OrderRequest;
import com.rivanne.protocol.OrderStatus;
import com.rivanne.protocol.Reason;
import com.rivanne.protocol.ReferenceData;
import com.rivanne.protocol.ReferenceRejection;
import com.rivanne.protocol.ReportTopic;
import com.rivanne.protocol.Side;
import com.rivanne.protocol.buffer.WireBuffer;
import com.rivanne.protocol.sbe.CheckpointDecoder;
import com.rivanne.protocol.sbe.ClusterIdentityDecoder;
import com.rivanne.protocol.sbe.CreditQueryDecoder;
import com.rivanne.protocol.sbe.CreditUsageDecoder;
import com.rivanne.protocol.sbe.EpochSettledDecoder;
import com.rivanne.protocol.sbe.GatewayListDecoder;
import com.rivanne.protocol.sbe.LogonAcceptedDecoder;
import com.rivanne.protocol.sbe.LogonDecoder;
import com.rivanne.protocol.sbe.MarketDataDecoder;
import com.rivanne.protocol.sbe.MessageHeaderDecoder;
import com.rivanne.protocol.sbe.NetDecoder;
import com.rivanne.protocol.sbe.PresenceDecoder;
import com.rivanne.protocol.sbe.ProgressDecoder;
import com.rivanne.protocol.sbe.QueryDecoder;
import com.rivanne.protocol.sbe.QueryResultDecoder;
import com.rivanne.protocol.sbe.ReportDecoder;
import com.rivanne.protocol.sbe.RequestDecoder;
import com.rivanne.protocol.sbe.ResultDecoder;
import com.rivanne.protocol.sbe.SessionErrorDecoder;
import com.rivanne.protocol.sbe.StandbyDecoder;
import com.rivanne.protocol.sbe.SubscribeDecoder;
import com.rivanne.protocol.sbe.SubscribeMarketDataDecoder;
import com.rivanne.protocol.sbe.SwapCheckpointDecoder;
import com.rivanne.protocol.sbe.UnlistedRequestDecoder;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * Decodes the client protocol's messages from untrusted frames. Call {@link #wrap}, and then once
 * the read method for the type that it returns. Any invalid frame causes a {@link
 * MalformedDataException}. Not thread-safe; methods that return no record do not allocate, and a
 * returned SBE flyweight is valid until the next {@code wrap}.
 */
public final class MessageDecoder {
  private static final MessageType[] TYPES = MessageType.values();
  private static final int BODY_OFFSET = MessageHeaderDecoder.ENCODED_LENGTH;

  private final WireBuffer buffer = new WireBuffer(new byte[0]);
  private final MessageHeaderDecoder header = new MessageHeaderDecoder().wrap(buffer, 0);
  private final RequestDecoder requestDecoder = new RequestDecoder();
  private final ResultDecoder resultDecoder = new ResultDecoder();
  private final ReportDecoder reportDecoder = new ReportDecoder();
  private final ProgressDecoder progressDecoder = new ProgressDecoder();
  private final NetDecoder netDecoder = new NetDecoder();
  private final EpochSettledDecoder epochSettledDecoder = new EpochSettledDecoder();
  // The bytes of the frame that follow the root block.
  private ByteReader variablePart = new ByteReader();
  private int blockLength;
  private int version;
  private boolean hasPackedRequests;
  private boolean predecessorRequired;

  /** The reference data that a client already has. */
  @FunctionalInterface
  public interface ReferenceDataCache {
    @Nullable ReferenceData findReferenceData(long digest);
  }

  /** Reads the header of {@code frame}. */
  public MessageType wrap(ByteReader frame) {
    buffer.wrap(frame.getArray(), frame.getPosition(), frame.getRemaining());
    frame.skipBytes(BODY_OFFSET);
    if (header.schemaId() != MessageHeaderDecoder.SCHEMA_ID) {
      throw new MalformedDataException(
          "expected schemaId " + MessageHeaderDecoder.SCHEMA_ID + ", found " + header.schemaId());
    }
    int templateId = header.templateId();
    if (templateId < 1 || templateId > TYPES.length) {
      throw new MalformedDataException("unknown templateId " + templateId);
    }
    blockLength = header.blockLength();
    version = header.version();
    MessageType type = TYPES[templateId - 1];
    checkMinimum("blockLength", blockLength, MinimumLengths.getBlockBytes(type, version));
    frame.skipBytes(blockLength);
    hasPackedRequests = type == MessageType.PACKED_REQUESTS;
    // A connection reuses its reader, and skipping the store skips the write barrier.
    if (variablePart != frame) {
      variablePart = frame;
    }
    return type;
  }

  /** Returns the schema version of the wrapped frame. */
  public int getSchemaVersion() {
    return version;
  }

  public Logon readLogon() {
    return readRecord(this::decodeLogon);
  }

  /** Returns the flag of the wrapped logon, whose block ends before it in release 0.2.0. */
  public boolean isClusterIdAccepted() {
    return blockLength > LogonDecoder.acceptsClusterIdEncodingOffset()
        && new LogonDecoder().wrap(buffer, BODY_OFFSET, blockLength, version).acceptsClusterId()
            == 1;
  }

  public Presence readPresence() {
    var decoder = new PresenceDecoder().wrap(buffer, BODY_OFFSET, blockLength, version);
    return readRecord(
        () -> new Presence(Presence.State.values()[decoder.state()], decoder.absentMs()));
  }

  public String readStandbyToken() {
    return readRecord(new StandbyDecoder().wrap(buffer, BODY_OFFSET, blockLength, version)::token);
  }

  public GatewayList readGatewayList() {
    return readRecord(this::decodeGatewayList);
  }

  public long readClusterId() {
    return new ClusterIdentityDecoder().wrap(buffer, BODY_OFFSET, blockLength, version).clusterId();
  }

  /** Reads the answer to a logon. {@code cache} finds known reference data by its digest. */
  public LogonAccepted readLogonAccepted(ReferenceDataCache cache) {
    return readLogonUpdate(cache, null);
  }

  /**
   * Reads a {@code LogonAccepted} that lists only what was added to {@code known} or changed in it.
   */
  public LogonAccepted readLogonUpdate(ReferenceDataCache cache, @Nullable ReferenceData known) {
    return readRecord(() -> decodeLogonAccepted(cache, known));
  }

  public SessionError readSessionError() {
    return readRecord(this::decodeSessionError);
  }

  /**
   * Reads a request into {@code request}, with ignored fields cleared, and returns its sequence.
   * Repeat the call while {@link #hasNextRequest} holds.
   */
  public long readRequest(OrderRequest request) {
    long sequence;
    if (hasPackedRequests) {
      predecessorRequired = PackedRequests.peekPredecessorRequired(variablePart);
      sequence = PackedRequests.readRequest(variablePart, request);
    } else {
      sequence = decodeRequest(request);
    }
    if (request.getClientOrderId().isEmpty()) {
      throw new MalformedDataException("request has no client order ID, at sequence " + sequence);
    }
    if (request.hasOriginalId() && request.getOriginalClientOrderId().isEmpty()) {
      throw new MalformedDataException(
          "cancel or replace has no original client order ID, at sequence " + sequence);
    }
    // Throws for an unassigned code.
    request.getTimeInForce();
    checkMinimum(
        "transactTime", request.getTransactTimeUs(), request.isDatedByTransactTime() ? 1 : 0);
    request.clearIgnoredFields();
    return checkMinimum("sequence", sequence, 1);
  }

  /** Returns whether the frame holds a further packed request. */
  public boolean hasNextRequest() {
    return hasPackedRequests && variablePart.hasRemaining();
  }

  private long decodeRequest(OrderRequest request) {
    RequestDecoder decoder = requestDecoder.wrap(buffer, BODY_OFFSET, blockLength, version);
    request
        .setFirm(decoder.firm())
        .setInstrumentId(
            decoder.shardWide() == 0
                ? decoder.instrumentId()
                : ReferenceData.getWildcardId(decoder.instrumentId()))
        .setTradingDay(
            decoder.tradingDay(),
            DaySource.fromCode(decoder.options() >> WireBits.REQUEST_DAY_SOURCE_SHIFT))
        .setAttributes(decoder.attributes())
        .setPrice(decoder.price())
        .setQuantity(decoder.quantity());
    readId(decoder.clientOrderNumber(), request.getClientOrderId());
    readId(decoder.originalOrderNumber(), request.getOriginalClientOrderId());
    ExtensionCodec.readOptions(
        decoder.options() & WireBits.REQUEST_OPTIONS_MASK, variablePart, request);
    predecessorRequired = (decoder.attributes() & WireBits.REQUEST_REQUIRES_PREDECESSOR) != 0;
    return decoder.sequence();
  }

  /** Returns the flag of the request that {@link #readRequest} has just read. */
  public boolean isPredecessorRequired() {
    return predecessorRequired;
  }

  public ResultDecoder readResult() {
    return resultDecoder.wrap(buffer, BODY_OFFSET, blockLength, version);
  }

  /** Reads a subscription. The caller checks its firms and its number of shards. */
  public Subscribe readSubscribe() {
    return readRecord(this::decodeSubscribe);
  }

  public void readReport(ExecutionReport report) {
    ReportDecoder decoder = reportDecoder.wrap(buffer, BODY_OFFSET, blockLength, version);
    report
        .setAttributes(decoder.attributes())
        .setSequence(decoder.reportSequence())
        .setEpoch(decoder.epoch())
        .setTimeUs(decoder.time())
        .setOrderId(decoder.orderId())
        .setPrice(decoder.price())
        .setQuantity(decoder.quantity())
        .setRemainingQuantity(decoder.remainingQuantity())
        .setFillSequence(decoder.fillSequence())
        .setFirm(decoder.firm())
        .setInstrumentId(decoder.instrumentId());
    readId(decoder.clientOrderNumber(), report.getClientOrderId());
  }

  public ProgressDecoder readProgress() {
    return progressDecoder.wrap(buffer, BODY_OFFSET, blockLength, version);
  }

  public void readNet(NetChange net) {
    NetDecoder decoder = netDecoder.wrap(buffer, BODY_OFFSET, blockLength, version);
    net.setFields(
        decoder.epoch(),
        decoder.firm(),
        decoder.asset(),
        decoder.changeHigh(),
        decoder.changeLow());
  }

  public long readEpochSettled() {
    return epochSettledDecoder.wrap(buffer, BODY_OFFSET, blockLength, version).epoch();
  }

  public Query readQuery() {
    QueryDecoder decoder = new QueryDecoder().wrap(buffer, BODY_OFFSET, blockLength, version);
    long orderId = checkMinimum("orderId", decoder.orderId(), OrderIds.NONE);
    ClientOrderId id = readId(decoder.clientOrderNumber(), new ClientOrderId());
    ListPosition position =
        ListPosition.fromWire(
            decoder.listShard(),
            decoder.listTerm(),
            decoder.listScanIndex(),
            decoder.listAfterSequence(),
            decoder.listThroughSequence());
    if (position != null) {
      return Query.forList(decoder.firm(), decoder.instrumentId(), position)
          .withQueryId(decoder.queryId());
    }
    if (id.isEmpty() == (orderId == OrderIds.NONE)) {
      throw new MalformedDataException(
          "query needs either an orderId or a client order ID, found "
              + orderId
              + " and '"
              + id
              + "'");
    }
    return new Query(
        decoder.queryId(),
        decoder.firm(),
        decoder.instrumentId(),
        orderId,
        id,
        checkMinimum("detailSequence", decoder.detailSequence(), Query.NO_DETAILS),
        null);
  }

  public QueryResult readQueryResult() {
    return readRecord(this::decodeQueryResult);
  }

  /** Returns the message as a {@link Query#forCredit}. */
  public Query readCreditQuery() {
    var decoder = new CreditQueryDecoder().wrap(buffer, BODY_OFFSET, blockLength, version);
    return Query.forCredit(decoder.firm()).withQueryId(decoder.queryId());
  }

  public QueryResult readCreditUsage() {
    var decoder = new CreditUsageDecoder().wrap(buffer, BODY_OFFSET, blockLength, version);
    return QueryResult.ofExposure(
        decoder.queryId(),
        new FirmExposure(
            decoder.grossExposure(),
            decoder.longExposure(),
            decoder.shortExposure(),
            decoder.maxGrossExposure(),
            decoder.maxNetExposure()));
  }

  /** Returns the message as a {@link Query#forRejection}. */
  public Query readUnlistedRequest() {
    var decoder = new UnlistedRequestDecoder().wrap(buffer, BODY_OFFSET, blockLength, version);
    ClientOrderId id = readId(decoder.clientOrderNumber(), new ClientOrderId());
    ReferenceRejection rejection =
        readRecord(
            () ->
                new ReferenceRejection(
                    Reason.UNKNOWN_INSTRUMENT,
                    decoder.firm(),
                    decoder.instrumentId(),
                    readShortText(),
                    id,
                    decoder.tradingDay(),
                    decoder.transactTime()));
    return Query.forRejection(rejection).withQueryId(decoder.queryId());
  }

  public SwapCheckpoint readSwapCheckpoint() {
    var decoder = new SwapCheckpointDecoder().wrap(buffer, BODY_OFFSET, blockLength, version);
    return readRecord(
        () -> new SwapCheckpoint(readShortText(), decoder.expectedVersion(), readByteArray()));
  }

  public Checkpoint readCheckpoint() {
    var decoder = new CheckpointDecoder().wrap(buffer, BODY_OFFSET, blockLength, version);
    return new Checkpoint(
        readShortText(), decoder.currentVersion(), decoder.limitReached() != 0, readByteArray());
  }

  public SubscribeMarketData readSubscribeMarketData() {
    return readRecord(this::decodeSubscribeMarketData);
  }

  /** Returns a batch that is valid for as long as the frame is. */
  public MarketData readMarketData() {
    var decoder = new MarketDataDecoder().wrap(buffer, BODY_OFFSET, blockLength, version);
    int eventBytes = variablePart.readShort();
    int eventCount = variablePart.readShort();
    checkMinimum("events.blockLength", eventBytes, MinimumLengths.MARKET_EVENT_BYTES);
    // An overflow is negative, which skipBytes refuses too.
    int offset = variablePart.skipBytes(eventCount * eventBytes);
    return new MarketData(
        decoder.shard(),
        decoder.reportSequence(),
        variablePart.getArray(),
        offset,
        eventCount,
        eventBytes);
  }

  private SubscribeMarketData decodeSubscribeMarketData() {
    var decoder = new SubscribeMarketDataDecoder().wrap(buffer, BODY_OFFSET, blockLength, version);
    BitSet instrumentIds = new BitSet();
    for (var element : decoder.instruments()) {
      checkElementLength(element.actingBlockLength(), MinimumLengths.INSTRUMENT_ID_BYTES);
      instrumentIds.set(element.instrumentId());
    }
    long sequence = checkMinimum("reportSequence", decoder.reportSequence(), Subscribe.FROM_NOW);
    return new SubscribeMarketData(
        decoder.shard(), sequence, instrumentIds, decoder.omitsDepth() == 1, version);
  }

  private Logon decodeLogon() {
    LogonDecoder decoder = new LogonDecoder().wrap(buffer, BODY_OFFSET, blockLength, version);
    long fillEpoch = checkMinimum("highestFillEpoch", decoder.highestFillEpoch(), 0);
    return new Logon(
        decoder.token(),
        decoder.streamId(),
        fillEpoch,
        decoder.referenceDigest(),
        decoder.sessionId(),
        decoder.gracePeriodMs(),
        version == 0 ? 0 : decoder.historyId(),
        version);
  }

  private LogonAccepted decodeLogonAccepted(
      ReferenceDataCache cache, @Nullable ReferenceData known) {
    var decoder = new LogonAcceptedDecoder().wrap(buffer, BODY_OFFSET, blockLength, version);
    IntStream.Builder firmBounds = IntStream.builder();
    for (var range : decoder.permittedFirms()) {
      checkElementLength(range.actingBlockLength(), MinimumLengths.FIRM_RANGE_BYTES);
      firmBounds.add(range.firstFirm()).add(range.lastFirm());
    }
    List<Instrument> instruments =
        new ArrayList<>(known == null ? List.of() : known.getInstruments());
    for (var element : decoder.instruments()) {
      checkElementLength(element.actingBlockLength(), MinimumLengths.INSTRUMENT_BYTES);
      String symbol = element.symbol();
      Instrument changed = known == null ? null : known.findInstrument(symbol);
      if (changed == null) {
        instruments.add(
            new Instrument(instruments.size(), symbol, element.tickSize(), element.shard()));
      } else {
        instruments.set(
            changed.id(),
            new Instrument(changed.id(), symbol, element.tickSize(), changed.shard()));
      }
    }
    ReferenceData cached = cache.findReferenceData(decoder.referenceDigest());
    ReferenceData referenceData =
        cached != null ? cached : new ReferenceData(decoder.shardCount(), instruments);
    FirmSet firms = FirmSet.ofRanges(firmBounds.build().toArray());
    return new LogonAccepted(
        decoder.tradingDay(), firms, referenceData, version == 0 ? 0 : decoder.historyId());
  }

  private GatewayList decodeGatewayList() {
    var decoder = new GatewayListDecoder().wrap(buffer, BODY_OFFSET, blockLength, version);
    List<GatewayList.Address> addresses = new ArrayList<>();
    for (var element : decoder.gateways()) {
      checkElementLength(element.actingBlockLength(), MinimumLengths.GATEWAY_BYTES);
      int port = element.port();
      addresses.add(new GatewayList.Address(element.host(), port));
    }
    return new GatewayList(decoder.revision(), addresses);
  }

  private SessionError decodeSessionError() {
    var decoder = new SessionErrorDecoder().wrap(buffer, BODY_OFFSET, blockLength, version);
    return new SessionError(SessionError.Code.values()[decoder.code()], decoder.message());
  }

  private Subscribe decodeSubscribe() {
    var decoder = new SubscribeDecoder().wrap(buffer, BODY_OFFSET, blockLength, version);
    int topicMask = decoder.topics() & ~WireBits.SUBSCRIBE_ACCEPTS_PACKED;
    if ((topicMask & ~ReportTopic.ALL_MASK) != 0) {
      throw new MalformedDataException("unknown bits in topics " + decoder.topics());
    }
    IntStream.Builder firmBounds = IntStream.builder();
    for (var range : decoder.firms()) {
      checkElementLength(range.actingBlockLength(), MinimumLengths.FIRM_RANGE_BYTES);
      firmBounds.add(range.firstFirm()).add(range.lastFirm());
    }
    LongStream.Builder sequences = LongStream.builder();
    for (var shard : decoder.shards()) {
      checkElementLength(shard.actingBlockLength(), MinimumLengths.SHARD_CURSOR_BYTES);
      sequences.add(checkMinimum("reportSequence", shard.reportSequence(), Subscribe.FROM_OLDEST));
    }
    return new Subscribe(
        FirmSet.ofRanges(firmBounds.build().toArray()),
        topicMask,
        sequences.build().toArray(),
        checkMinimum("settledEpoch", decoder.settledEpoch(), Subscribe.FROM_OLDEST),
        topicMask != decoder.topics(),
        version >= PackedReport.TIME_SINCE_VERSION);
  }

  private QueryResult decodeQueryResult() {
    var decoder = new QueryResultDecoder().wrap(buffer, BODY_OFFSET, blockLength, version);
    List<QueryResult.Match> matches = new ArrayList<>();
    for (var match : decoder.matches()) {
      checkElementLength(match.actingBlockLength(), MinimumLengths.MATCH_BYTES);
      matches.add(
          new QueryResult.Match(
              match.instrumentId(),
              match.orderId(),
              OrderStatus.fromCode(match.status()),
              Reason.fromCode(match.reason()),
              match.filledQuantity(),
              match.tradingDay(),
              match.side() == QueryResultDecoder.MatchesDecoder.sideNullValue()
                  ? null
                  : new OrderTerms(
                      Side.fromCode(match.side()),
                      match.price(),
                      match.remainingQuantity(),
                      match.time(),
                      CancelCause.fromCode(match.cancelCause())),
              decodeDetails(match.details())));
    }
    return new QueryResult(
        decoder.queryId(),
        Reason.fromCode(decoder.reason()),
        matches,
        decoder.archivedDay(),
        ListPosition.fromWire(
            decoder.listShard(),
            decoder.listTerm(),
            decoder.listScanIndex(),
            decoder.listAfterSequence(),
            decoder.listThroughSequence()));
  }

  private static @Nullable OrderDetails decodeDetails(
      QueryResultDecoder.MatchesDecoder.DetailsDecoder group) {
    OrderDetails details = null;
    for (var element : group) {
      checkElementLength(element.actingBlockLength(), MinimumLengths.ORDER_DETAILS_BYTES);
      boolean hasCause =
          element.cancelCause()
              != QueryResultDecoder.MatchesDecoder.DetailsDecoder.cancelCauseNullValue();
      details =
          new OrderDetails(
              element.clientOrderId(),
              element.cancelClientOrderId(),
              Side.fromCode(element.side()),
              element.price(),
              element.quantity(),
              element.filledQuantity(),
              NetChange.joinHalves(element.filledValueHigh(), element.filledValueLow()),
              hasCause ? CancelCause.fromCode(element.cancelCause()) : CancelCause.NONE,
              Math.max(0, element.reportSequence()));
    }
    return details;
  }

  /** Runs a decoder that relies on the bounds checks of the buffer and on constructors' checks. */
  private <T> T readRecord(Supplier<T> decoder) {
    try {
      return decoder.get();
    } catch (IndexOutOfBoundsException | IllegalArgumentException e) {
      throw new MalformedDataException(
          "invalid message with templateId " + header.templateId() + ": " + e.getMessage());
    }
  }

  /** Combines {@code number} with the next variable-length field, at most one of which is set. */
  private ClientOrderId readId(long number, ClientOrderId id) {
    int length = variablePart.readByte();
    return combineId(number, variablePart.getArray(), variablePart.skipBytes(length), length, id);
  }

  static ClientOrderId combineId(
      long number, byte[] text, int offset, int length, ClientOrderId id) {
    if (number < 0 || (number > 0 && length > 0)) {
      throw new MalformedDataException(
          "invalid client order ID: number " + number + " with text length " + length);
    }
    if (length > 0) {
      return id.setText(text, offset, length);
    }
    return number > 0 ? id.setNumber(number) : id.clear();
  }

  private String readShortText() {
    return new String(variablePart.readBytes(variablePart.readByte()), StandardCharsets.UTF_8);
  }

  private byte[] readByteArray() {
    return variablePart.readBytes(variablePart.readShort());
  }

  /** Generated decoders let shorter elements overlap, so a few bytes could be read 65,535 times. */
  private static void checkElementLength(int elementBytes, int minimum) {
    checkMinimum("group blockLength", elementBytes, minimum);
  }

  private static long checkMinimum(String fieldName, long value, long minimum) {
    if (value < minimum) {
      throw new MalformedDataException(fieldName + " " + value + " is below " + minimum);
    }
    return value;
  }
}
