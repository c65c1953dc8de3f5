freight:
  target: nightly
  outputs:
    # The cluster is the one of LAZYJOIN_COORDINATORS and LAZYJOIN_KEYS.
    nightly: {type: lazyjoin, schema: freight, threads: 4}
