package dev.tidewater.api;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.Duration;
import java.util.Map;
import org.junit.jupiter.api.Test;

class ParametersTest {
    private final Parameters parameters =
            Parameters.of(Map.of("limit", "-12", "gap", "5m", "rate", "0.5", "strict", "true"));

    @Test
    void givesTypedValuesOrDefaults() {
        assertThat(parameters.integer("limit", 1)).isEqualTo(-12);
        assertThat(parameters.duration("gap")).isEqualTo(Duration.ofMinutes(5));
        assertThat(parameters.decimal("rate")).isEqualTo(0.5);
        assertThat(parameters.flag("strict", false)).isTrue();
        assertThat(parameters.text("topic", "clicks")).isEqualTo("clicks");
    }

    @Test
    void saysWhichParameterIsWrongAndWhatItShouldBe() {
        assertThatThrownBy(() -> parameters.integer("gap", 1))
                .hasMessage("the parameter 'gap' is '5m', but must be a whole number");
        assertThatThrownBy(() -> parameters.flag("limit", false)).hasMessageContaining("must be true or false");
        assertThatThrownBy(() -> parameters.duration("limit")).hasMessageContaining("such as 250ms");
        assertThatThrownBy(() -> parameters.text("topic"))
                .hasMessage("the parameter 'topic' is missing; give text with --param topic=...");
    }

    @Test
    void refusesOneThatNobodyAskedForAndListsTheRest() {
        Parameters misspelt = Parameters.of(Map.of("limt", "3"));
        misspelt.integer("limit", 1);
        misspelt.flag("strict", false);
        assertThatThrownBy(misspelt::refuseUnasked)
                .hasMessage("the job has no parameter 'limt'; it takes limit, strict");
    }
}
