# From the repository root: docker build -f deploy/Dockerfile -t chunkpay .
# Mount the cluster directory at /cluster, owned by user 65532.
FROM golang:1.26 AS build
WORKDIR /source
COPY go.mod go.sum ./
RUN go mod download
COPY . .
RUN CGO_ENABLED=0 go build -trimpath -ldflags=-s -o /chunkpay ./cmd/chunkpay

FROM scratch
COPY --from=build /etc/ssl/certs/ca-certificates.crt /etc/ssl/certs/
COPY --from=build /chunkpay /chunkpay
ENV CHUNKPAY_DIR=/cluster
USER 65532:65532
ENTRYPOINT ["/chunkpay"]
