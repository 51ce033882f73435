package client

import (
	"context"

	"github.com/novellastream/chunkpay/test/fakeservice"
)

const testPrice, testFee, testFunds = fakeservice.Price, fakeservice.Fee, fakeservice.InitialAllowance

var deriveAccount = fakeservice.DeriveAccount

// fakeService is the Dialer of a fakeservice.Service.
type fakeService struct{ *fakeservice.Service }

func newFakeService() *fakeService { return &fakeService{fakeservice.New()} }

func (s *fakeService) Dial(ctx context.Context, address string) (Conn, error) {
	conn, err := s.Connect(ctx, address)
	if err != nil {
		return nil, err
	}
	return conn, nil
}
