# Build from the root of a checkout: docker build -f deploy/Dockerfile -t relaymesh .
FROM --platform=$BUILDPLATFORM golang:1.26 AS build
WORKDIR /src
COPY go.mod go.sum ./
RUN go mod download
# With .git, which gives the binary its version.
COPY . .
ARG TARGETOS TARGETARCH
RUN CGO_ENABLED=0 GOOS=$TARGETOS GOARCH=$TARGETARCH go build -trimpath -ldflags='-s -w' -o /relaymesh ./cmd/relaymesh

# This base has the CAs for an HTTPS source, and no shell.
FROM gcr.io/distroless/static-debian12:nonroot
COPY --from=build /relaymesh /usr/local/bin/relaymesh
USER 65532:65532
EXPOSE 4443/udp 4443/tcp 4444/udp 4445/tcp
ENTRYPOINT ["/usr/local/bin/relaymesh"]
CMD ["relay", "--config", "/etc/relaymesh/relay.toml"]
