CREATE TABLE chain   (id bigint PRIMARY KEY, redeemed bigint NOT NULL DEFAULT 0) WITH (fillfactor=70);
CREATE TABLE account (id bigint PRIMARY KEY, balance  bigint NOT NULL DEFAULT 0) WITH (fillfactor=70);
INSERT INTO chain   SELECT generate_series(0, 999999);
INSERT INTO account SELECT generate_series(0, 999999);
VACUUM ANALYZE;
