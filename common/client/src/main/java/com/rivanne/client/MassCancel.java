package com.rivanne.client;

import com.rivanne.protocol.Action;
import com.rivanne.protocol.ClientOrderId;
import com.rivanne.protocol.Instrument;
import com.rivanne.protocol.OrderRequest;
import com.rivanne.protocol.ReferenceData;
import com.rivanne.protocol.Side;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * A request to cancel a firm's live orders, whichever connection entered them. Each shard executes
 * it once, so submitting it again cancels nothing that the shard has accepted since.
 *
 * @param instrument null for every instrument
 * @param side null for both sides
 */
public record MassCancel(
    int firm, String clientOrderId, @Nullable String instrument, @Nullable Side side) {
  public MassCancel {
    ClientOrderId.checkValid(clientOrderId);
  }

  public static MassCancel forFirm(int firm, String clientOrderId) {
    return new MassCancel(firm, clientOrderId, null, null);
  }

  public MassCancel withInstrument(@Nullable String value) {
    return new MassCancel(firm, clientOrderId, value, side);
  }

  public MassCancel withSide(@Nullable Side value) {
    return new MassCancel(firm, clientOrderId, instrument, value);
  }

  /**
   * Returns one request for each shard concerned, for {@link ClientSession#submitRequest}. There is
   * none if the instrument does not exist.
   */
  public List<OrderRequest> toShardRequests(ReferenceData referenceData) {
    if (instrument == null) {
      return IntStream.range(0, referenceData.getShardCount())
          .mapToObj(shard -> createRequest(ReferenceData.getWildcardId(shard)))
          .toList();
    }
    Instrument named = referenceData.findInstrument(instrument);
    return named == null ? List.of() : List.of(createRequest(named.id()));
  }

  OrderRequest createRequest(int instrumentId) {
    OrderRequest request = new OrderRequest();
    request.getClientOrderId().setText(clientOrderId);
    return request
        .setAction(Action.MASS_CANCEL)
        .setFirm(firm)
        .setInstrumentId(instrumentId)
        .setCancelSide(side);
  }
}
