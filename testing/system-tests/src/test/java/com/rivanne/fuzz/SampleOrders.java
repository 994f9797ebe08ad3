package com.rivanne.fuzz;

import com.rivanne.cluster.InstrumentConfig;
import com.rivanne.cluster.shard.RequestRecord;
import com.rivanne.codec.ByteWriter;
import com.rivanne.protocol.Action;
import com.rivanne.protocol.OrderRequest;
import com.rivanne.protocol.Side;
import java.util.List;

/** Valid requests of firm 1 for instrument 0. */
final class SampleOrders {
  static final InstrumentConfig INSTRUMENT = new InstrumentConfig(0, "RV", 1, 0);

  private SampleOrders() {}

  /** Returns an order, one that trades with it, its replace and its cancel. */
  static List<OrderRequest> createRequests() {
    OrderRequest replace = createOrder("third").setAction(Action.REPLACE).setPrice(90);
    replace.getOriginalClientOrderId().setNumber(1);
    OrderRequest cancel = createOrder("4").setAction(Action.CANCEL);
    cancel.getOriginalClientOrderId().setText("third");
    return List.of(
        createOrder("1"), createOrder("2").setSide(Side.SELL).setQuantity(3), replace, cancel);
  }

  static ByteWriter encodeRecords(List<OrderRequest> requests) {
    ByteWriter records = new ByteWriter();
    RequestRecord record = new RequestRecord();
    for (OrderRequest request : requests) {
      record.getRequest().copyFrom(request);
      record.setStreamPosition(1, record.getSequence() + 1, false).writeTo(records);
    }
    return records;
  }

  static OrderRequest createOrder(String clientOrderId) {
    OrderRequest request = new OrderRequest().setFirm(1).setPrice(100).setQuantity(10);
    request.getClientOrderId().setText(clientOrderId);
    return request;
  }
}
