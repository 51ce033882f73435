# From the repository root: docker build -f deploy/Dockerfile -t chunkpay .
# Mount a volume at /cluster, fill it with the command `join`, and then run `broker`, `gateway` or `stun`.
FROM golang:1.26 AS build
WORKDIR /source
COPY go.mod go.sum ./
RUN go mod download
COPY . .
RUN CGO_ENABLED=0 go build -trimpath -ldflags=-s -o /chunkpay ./cmd/chunkpay && mkdir -p /empty/cluster /empty/tmp

FROM scratch
COPY --from=build /etc/ssl/certs/ca-certificates.crt /etc/ssl/certs/
COPY --from=build /chunkpay /chunkpay
COPY --from=build --chown=65532:65532 /empty/ /
ENV CHUNKPAY_DIR=/cluster
USER 65532:65532
ENTRYPOINT ["/chunkpay"]
