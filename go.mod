module github.com/novellastream/chunkpay

go 1.26.0
