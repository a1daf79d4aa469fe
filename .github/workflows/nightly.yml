name: Nightly seeds
on:
  schedule:
    - cron: "17 2 * * *"
  workflow_dispatch:
permissions:
  contents: read
jobs:
  simulate:
    runs-on: ubuntu-latest
    timeout-minutes: 300
    strategy:
      fail-fast: false
      matrix:
        job:
          [LEDGER, PARTS, TURNS, WORKING_SETS, ALARMS, JITTERY_ALARMS, INPUTS, OUTPUTS, REQUESTS, POISON, HANGS, SAVED_LEDGER, SAVED_ALARMS,
           STOPPED_LEDGER, STOPPED_ALARMS, STALLS, OUTPUT_IDS, MAINTENANCE, WHOLE_RECORDS, JOINS, STOPPED_JOINS, TABLES]
    steps:
      - uses: actions/checkout@v4
      - uses: actions/setup-java@v4
        with: { distribution: temurin, java-version: 25, cache: maven }
      # Each night takes seeds that no earlier night has had.
      - run: ./tidewater simulate --job ${{ matrix.job }} --seeds 2000 --from $((GITHUB_RUN_NUMBER * 10000))
