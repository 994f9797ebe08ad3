package com.rivanne.cli.security;

import com.rivanne.client.ClientCredential;
import com.rivanne.client.ClientOptions;
import com.rivanne.client.OrderQuery;
import com.rivanne.client.RivanneClient;
import java.io.IOException;
import java.nio.file.Path;

/** Prints the order ID of firm 1's order. Arguments: a credential file and a client order ID. */
final class QueryingApplication {
  private QueryingApplication() {}

  public static void main(String[] arguments) throws IOException {
    ClientCredential credential = ClientCredential.load(Path.of(arguments[0]));
    try (RivanneClient client = RivanneClient.connect(credential, ClientOptions.DEFAULT).join()) {
      OrderQuery query = OrderQuery.ofClientOrderId(1, arguments[1]);
      System.out.println(client.queryOrders(query).join().getFirst().orderId());
    }
  }
}
