package com.rivanne.cli.order;

import com.rivanne.client.Request;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

@Command(name = "submit", description = "Submit a new order. Exits 1 unless it is accepted.")
final class SubmitCommand extends RequestCommand {
  @Mixin OrderTerms terms = new OrderTerms();

  @Override
  Request createRequest() {
    return terms.createRequest(this, null);
  }
}
