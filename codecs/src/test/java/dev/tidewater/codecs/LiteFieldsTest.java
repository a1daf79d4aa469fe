package dev.tidewater.codecs;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.Api;
import com.google.protobuf.Duration;
import com.google.protobuf.FieldMask;
import com.google.protobuf.Int32Value;
import com.google.protobuf.Int64Value;
import com.google.protobuf.MessageLite;
import com.google.protobuf.StringValue;
import com.google.protobuf.Struct;
import com.google.protobuf.Type;
import com.google.protobuf.UInt32Value;
import com.google.protobuf.UInt64Value;
import dev.tidewater.api.spi.RecordFormat;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Both runtimes' generated classes have the same constants and getters, so the full one's stand in for the lite one's. */
class LiteFieldsTest {
    @Test
    void aGeneratedClassShowsWhatItsDescriptorDoes() {
        List<MessageLite> messages = List.of(
                Duration.getDefaultInstance(),
                FieldMask.getDefaultInstance(),
                Type.getDefaultInstance(),
                Api.getDefaultInstance(),
                Struct.getDefaultInstance(),
                UInt32Value.getDefaultInstance(),
                Int32Value.getDefaultInstance());

        for (MessageLite message : messages) {
            assertThat(LiteFields.describe(message, true)).isEqualTo(ProtobufFields.describe(message));
        }
    }

    @Test
    void mapsAndMessagesThatHoldThemselvesAreDescribed() {
        assertThat(LiteFields.describe(Struct.getDefaultInstance())).contains("1=key:string", "2=number_value:double");
    }

    @Test
    void aNumberThatGainsOrLosesItsSignIsAnObstacleAndOneThatIsWidenedIsNot() {
        String unsigned = LiteFields.describe(UInt32Value.getDefaultInstance());
        String signed = LiteFields.describe(Int32Value.getDefaultInstance());

        assertThat(RecordFormat.obstacle(unsigned, signed)).isPresent();
        assertThat(RecordFormat.obstacle(signed, unsigned)).isPresent();
        assertThat(RecordFormat.obstacle(LiteFields.describe(UInt64Value.getDefaultInstance()), unsigned))
                .isEmpty();
    }

    @Test
    void aKeyThatAnEarlierCodecDescribedIsStillTheSameKey() {
        MessageLite key = Struct.getDefaultInstance();

        assertThat(RecordFormat.describeOneKey(LiteFields.describe(key), LiteFields.describe(key, false)))
                .isTrue();
    }

    @Test
    void aRetypedFieldIsAnObstacle() {
        assertThat(RecordFormat.obstacle(
                        LiteFields.describe(StringValue.getDefaultInstance()),
                        LiteFields.describe(Int64Value.getDefaultInstance())))
                .isPresent();
    }
}
