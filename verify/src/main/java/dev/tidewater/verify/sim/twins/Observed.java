package dev.tidewater.verify.sim.twins;

/** All that a twin has written to its outputs so far. */
record Observed(Answers answers, Choices choices, Silences silences, ExtraResults extras) {
    Observed(Recipe recipe, Extra extra, Script script) {
        this(new Answers(recipe), new Choices(recipe, script), new Silences(), new ExtraResults(extra, recipe, script));
    }
}
