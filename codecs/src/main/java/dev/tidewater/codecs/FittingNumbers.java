package dev.tidewater.codecs;

import com.fasterxml.jackson.core.JsonParseException;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.core.util.JsonParserDelegate;
import java.io.IOException;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Refuses a number that is too large for its type, where Jackson would give infinity, or a byte of the other sign. */
final class FittingNumbers extends JsonParserDelegate {
    private static final Set<String> NOT_FINITE = Set.of("NaN", "Infinity", "-Infinity", "INF", "-INF");

    /** So many fit a double. */
    private static final int SAFE_DIGITS = 308;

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
            boolean mayBeLarge = text.length() > SAFE_DIGITS || text.indexOf('e') >= 0 || text.indexOf('E') >= 0;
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
    public Number getNumberValue() throws IOException {
        Number value = super.getNumberValue();
        require(!(value instanceof Double number) || Double.isFinite(number) || isSpeltOut());
        return value;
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
