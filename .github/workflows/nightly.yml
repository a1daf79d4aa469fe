name: Nightly seeds
on:
  schedule:
    - cron: "17 2 * * *"
  workflow_dispatch:
permissions:
  contents: read
jobs:
  workloads:
    runs-on: ubuntu-latest
    outputs:
      names: ${{ steps.list.outputs.names }}
    steps:
      - uses: actions/checkout@v4
      - id: list
        run: |
          names=$(grep -oP '^    \K[A-Z_]+(?=\()' verify/src/main/java/dev/tidewater/verify/sim/SimulatedJob.java | jq -Rnc '[inputs]')
          echo "names=$names" >>"$GITHUB_OUTPUT"
  simulate:
    needs: workloads
    runs-on: ubuntu-latest
    timeout-minutes: 300
    strategy:
      fail-fast: false
      matrix:
        job: ${{ fromJSON(needs.workloads.outputs.names) }}
    steps:
      - uses: actions/checkout@v4
      - uses: actions/setup-java@v4
        with: { distribution: temurin, java-version: 25, cache: maven }
      # Each night takes seeds that no earlier night has had.
      - run: ./tidewater simulate --job ${{ matrix.job }} --seeds 2000 --from $((GITHUB_RUN_NUMBER * 10000))
