package dev.tidewater.verify.chaos.shop;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.tidewater.api.BadRecordException;
import dev.tidewater.api.Codec;
import java.util.Map;

/**
 * An order or a view. Amounts are random, so a sum of them tells which records it is of.
 *
 * @param origin the customer and the ledger's step, once it has passed the ledger
 */
record Sale(long millis, String item, long amount, String origin) {
    static final Codec<Sale> CODEC = new Codec<>() {
        @Override
        public byte[] encode(Sale sale) {
            return (sale.millis + " " + sale.item + " " + sale.amount + " " + sale.origin).getBytes(UTF_8);
        }

        @Override
        public Sale decode(byte[] bytes, int offset, int length) {
            String text = new String(bytes, offset, length, UTF_8);
            String[] words = text.split(" ", 4);
            try {
                return new Sale(
                        Long.parseLong(words[0]), words[1], Long.parseLong(words[2]), words.length > 3 ? words[3] : "");
            } catch (NumberFormatException | IndexOutOfBoundsException _) {
                throw new BadRecordException("'" + text + "' is not a time, an item and an amount");
            }
        }

        @Override
        public Map<String, Sale> examples() {
            return Map.of("order", new Sale(1000, "tea", 25, "c1 7"));
        }
    };
}
