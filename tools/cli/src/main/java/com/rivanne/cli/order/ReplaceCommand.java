package com.rivanne.cli.order;

import com.rivanne.client.Request;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

@Command(
    name = "replace",
    description = "Change a live order's price or quantity. Exits 1 unless that is accepted.")
final class ReplaceCommand extends RequestCommand {
  @Mixin OriginalOrderOption original = new OriginalOrderOption();
  @Mixin OrderTerms terms = new OrderTerms();

  @Override
  Request createRequest() {
    return terms.createRequest(this, original.clientOrderId);
  }
}
