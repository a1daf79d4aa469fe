package dev.tidewater.codecs;

import com.fasterxml.jackson.core.JsonParseException;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.core.util.JsonParserDelegate;
import java.io.IOException;
import java.math.BigDecimal;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Refuses a number that is too large for its type, where Jackson would give infinity, or a byte of the other sign. A decimal with no
 * declared type is a {@code Double} if that has all its digits, and otherwise a {@code BigDecimal}.
 */
class FittingNumbers extends JsonParserDelegate {
    private static final Set<String> NOT_FINITE = Set.of("NaN", "Infinity", "-Infinity", "INF", "-INF");

    /** So many fit a double. */
    private static final int SAFE_DIGITS = 308;

    /** A double gives back any decimal of so many digits. */
    private static final int EXACT_DIGITS = 15;

    private boolean sawNotFinite;

    FittingNumbers(JsonParser parser) {
        super(parser);
    }

    /** Whether it has passed a token that Jackson could take for NaN or infinity, now or after it has set the token aside. */
    boolean sawNotFinite() {
        return sawNotFinite;
    }

    @Override
    public @Nullable JsonToken nextToken() throws IOException {
        JsonToken token = super.nextToken();
        if (token == JsonToken.VALUE_STRING) {
            sawNotFinite |=
                    getTextLength() < 32 && NOT_FINITE.contains(getText().trim());
        } else if (token == JsonToken.VALUE_NUMBER_FLOAT) {
            String text = getText();
            boolean mayBeLarge = text.length() > SAFE_DIGITS || hasExponent(text);
            sawNotFinite |= mayBeLarge && Double.isInfinite(Double.parseDouble(text));
        }
        return token;
    }

    @Override
    public @Nullable JsonToken nextValue() throws IOException {
        JsonToken token = nextToken();
        return token == JsonToken.FIELD_NAME ? nextToken() : token;
    }

    @Override
    public byte getByteValue() throws IOException {
        byte value = super.getByteValue();
        require(value == getIntValue());
        return value;
    }

    @Override
    public float getFloatValue() throws IOException {
        float value = super.getFloatValue();
        require(Float.isFinite(value) || isSpeltOut());
        return value;
    }

    @Override
    public double getDoubleValue() throws IOException {
        double value = super.getDoubleValue();
        require(Double.isFinite(value) || isSpeltOut());
        return value;
    }

    @Override
    public NumberType getNumberType() throws IOException {
        return exceedsADouble() ? NumberType.BIG_DECIMAL : super.getNumberType();
    }

    @Override
    public NumberTypeFP getNumberTypeFP() throws IOException {
        return exceedsADouble() ? NumberTypeFP.BIG_DECIMAL : super.getNumberTypeFP();
    }

    /** Jackson asks for this when it sets a token aside, to read it later by a parser of its own. */
    @Override
    public Object getNumberValueDeferred() throws IOException {
        return exceedsADouble() ? getDecimalValue() : super.getNumberValueDeferred();
    }

    @Override
    public Number getNumberValue() throws IOException {
        if (exceedsADouble()) {
            return getDecimalValue();
        }
        Number value = super.getNumberValue();
        require(!(value instanceof Double number) || Double.isFinite(number) || isSpeltOut());
        return value;
    }

    private boolean exceedsADouble() throws IOException {
        if (!hasToken(JsonToken.VALUE_NUMBER_FLOAT)) {
            return false;
        }
        String text = getText();
        if (text.length() <= EXACT_DIGITS && !hasExponent(text)) {
            return false;
        }
        try {
            double nearest = Double.parseDouble(text);
            return Double.isFinite(nearest) && BigDecimal.valueOf(nearest).compareTo(new BigDecimal(text)) != 0;
        } catch (NumberFormatException e) {
            throw new JsonParseException(this, "a number's exponent is too large", e);
        }
    }

    private static boolean hasExponent(String number) {
        return number.indexOf('e') >= 0 || number.indexOf('E') >= 0;
    }

    /** A mapper may have been told to accept a bare NaN or Infinity. */
    private boolean isSpeltOut() throws IOException {
        String text = getText();
        return !Character.isDigit(text.charAt(text.length() - 1));
    }

    private void require(boolean fits) throws JsonParseException {
        if (!fits) {
            throw new JsonParseException(this, "a number is too large for its type");
        }
    }
}
