name: Release
on:
  push:
    tags: ["v*"]
permissions:
  contents: write
jobs:
  release:
    runs-on: ubuntu-latest
    timeout-minutes: 60
    steps:
      - uses: actions/checkout@v4
      - uses: actions/setup-java@v4
        with: { distribution: temurin, java-version: 25, cache: maven }
      - name: Check that the tag is the version
        run: test "$(./tidewater version)" = "Tidewater ${GITHUB_REF_NAME#v}"
      - run: ./tidewater test
      - name: Package
        run: |
          ./tidewater dist "$RUNNER_TEMP/tidewater"
          tar czf "tidewater-${GITHUB_REF_NAME#v}.tar.gz" -C "$RUNNER_TEMP" tidewater
          ./tidewater maven -Prelease -DskipTests -pl api,codecs,engine,testkit package
      - name: Draft the release
        env:
          GH_TOKEN: ${{ github.token }}
        run: gh release create "$GITHUB_REF_NAME" --draft --notes "See CHANGELOG.md." tidewater-*.tar.gz {api,codecs,engine,testkit}/target/tidewater-*.jar
