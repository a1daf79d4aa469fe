name: Pull request
on:
  pull_request:
  push:
    branches: [main]
permissions:
  contents: read
jobs:
  test:
    runs-on: ubuntu-latest
    timeout-minutes: 30
    steps:
      - uses: actions/checkout@v4
      - uses: actions/setup-java@v4
        with: { distribution: temurin, java-version: 25, cache: maven }
      - run: ./tidewater lint
      - run: ./tidewater test
      - name: Check that the Javadoc of a release builds
        run: ./tidewater maven -Prelease -DskipTests -pl api,codecs,engine,testkit package
