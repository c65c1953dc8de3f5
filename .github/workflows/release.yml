# Pushing a tag such as v0.2.0 publishes the binary, the wheel and the jar as a release, and an image.
# The image goes to the repository that the variable IMAGE names in full, with the secrets IMAGE_USER and IMAGE_PASSWORD.
name: release

on:
  push:
    tags: ["v*"]

permissions:
  contents: read

jobs:
  package:
    strategy:
      matrix:
        # Old systems, so that the binary needs no recent glibc.
        runner: [ubuntu-22.04, ubuntu-22.04-arm]
    runs-on: ${{ matrix.runner }}
    steps:
      - uses: actions/checkout@v4
      - uses: actions/setup-python@v5
        with:
          python-version: "3.11"
      - uses: actions/setup-java@v4
        with:
          distribution: temurin
          java-version: "17"
      - run: rustup default 1.95
      - run: ./package
      - name: Check that the tag names this version
        run: ./"dist/lazyjoin-linux-$(uname -m)" --version | grep -F "lazyjoin ${GITHUB_REF_NAME#v} "
      - uses: actions/upload-artifact@v4
        with:
          name: ${{ matrix.runner }}
          path: dist/

  image:
    needs: package
    runs-on: ubuntu-24.04
    env:
      IMAGE: ${{ vars.IMAGE }}
    steps:
      - uses: actions/checkout@v4
      - name: Log in
        env:
          USER_NAME: ${{ secrets.IMAGE_USER }}
          PASSWORD: ${{ secrets.IMAGE_PASSWORD }}
        run: docker login "${IMAGE%%/*}" --username "$USER_NAME" --password-stdin <<<"$PASSWORD"
      - name: Build and push
        run: >-
          docker build --push --file deploy/Dockerfile --build-arg "LAZYJOIN_COMMIT=$GITHUB_SHA"
          --tag "$IMAGE:${GITHUB_REF_NAME#v}" .

  publish:
    needs: [package, image]
    runs-on: ubuntu-24.04
    permissions:
      contents: write
    steps:
      - uses: actions/checkout@v4
      - uses: actions/download-artifact@v4
        with:
          path: dist
          merge-multiple: true
      - env:
          GH_TOKEN: ${{ github.token }}
        run: gh release create "$GITHUB_REF_NAME" dist/* --verify-tag --notes-file CHANGELOG.md
