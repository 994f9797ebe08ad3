package com.rivanne.cli.order;

import com.rivanne.client.Request;
import com.rivanne.console.InputException;
import com.rivanne.orderfields.FieldSource;
import com.rivanne.orderfields.OrderTerm;
import com.rivanne.orderfields.RequestFields;
import com.rivanne.protocol.Action;
import java.math.BigDecimal;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Model.OptionSpec;
import picocli.CommandLine.Spec;

/** An option for each {@link OrderTerm}, for {@code order submit} and {@code order replace}. */
final class OrderTerms {
  private final Map<String, OptionSpec> optionsByFieldName = new HashMap<>();

  @Spec
  void addOptions(CommandSpec spec) {
    for (OrderTerm term : OrderTerm.values()) {
      OptionSpec option =
          OptionSpec.builder(toOptionName(term.getFieldName()))
              .type(term.getValueType())
              .arity(term.getValueType() == Boolean.class ? "0..1" : "1")
              .paramLabel(term.getValueLabel())
              .required(term.isRequired())
              .description(term.getDescription())
              .build();
      optionsByFieldName.put(term.getFieldName(), option);
      spec.addOption(option);
    }
  }

  /** Creates a replace of {@code originalClientOrderId}, or a new order if that is null. */
  Request createRequest(RequestCommand command, @Nullable String originalClientOrderId) {
    Map<String, @Nullable Object> values = new HashMap<>();
    optionsByFieldName.forEach((name, option) -> values.put(name, option.getValue()));
    values.put(RequestFields.CLIENT_ORDER_ID, command.clientOrderId);
    values.put(RequestFields.ORIGINAL_CLIENT_ORDER_ID, originalClientOrderId);
    Action action = originalClientOrderId == null ? Action.NEW : Action.REPLACE;
    return RequestFields.parseRequest(
        command.firm, action, command.instrument, new OptionFields(values));
  }

  private static String toOptionName(String fieldName) {
    return "--" + fieldName.replace('_', '-');
  }

  /** The values that picocli has converted. */
  private record OptionFields(Map<String, @Nullable Object> values) implements FieldSource {
    @Override
    public boolean hasField(String name) {
      return values.get(name) != null;
    }

    @Override
    public BigDecimal getDecimal(String name) {
      return getValue(name, BigDecimal.class);
    }

    @Override
    public boolean getFlag(String name) {
      return hasField(name) && getValue(name, Boolean.class);
    }

    @Override
    public <E extends Enum<E>> E getEnum(String name, Class<E> type) {
      return getValue(name, type);
    }

    @Override
    public String getClientOrderId(String name) {
      return getValue(name, String.class);
    }

    @Override
    public InputException createError(String name, String problem) {
      return new InputException(toOptionName(name) + " " + problem);
    }

    private <T> T getValue(String name, Class<T> type) {
      Object value = values.get(name);
      if (value == null) {
        // Picocli has checked the options that every order needs.
        throw new InputException(
            "this type of order needs "
                + toOptionName(name)
                + "; for a market order, pass --type market");
      }
      return type.cast(value);
    }
  }
}
