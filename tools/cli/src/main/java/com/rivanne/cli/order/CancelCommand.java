package com.rivanne.cli.order;

import com.rivanne.client.Request;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

@Command(name = "cancel", description = "Cancel a live order. Exits 1 unless that is accepted.")
final class CancelCommand extends RequestCommand {
  @Mixin OriginalOrderOption original = new OriginalOrderOption();

  @Override
  Request createRequest() {
    return Request.createCancel(firm, clientOrderId, instrument, original.clientOrderId);
  }
}
