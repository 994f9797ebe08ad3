package com.rivanne.cli.order;

import picocli.CommandLine.Option;

/** The option by which a cancel or a replace names its order. */
final class OriginalOrderOption {
  @Option(
      names = "--original-client-order-id",
      paramLabel = "ID",
      required = true,
      converter = ClientOrderIdConverter.class,
      description = "The order's most recent client order ID.")
  String clientOrderId = "";
}
