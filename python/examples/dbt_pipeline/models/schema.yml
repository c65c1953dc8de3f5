sources:
  - name: raw
    schema: main
    tables:
      - name: scans
      - name: parcels
        columns:
          - name: parcel_id
            data_tests: [unique, not_null]

models:
  - name: parcel_state
    columns:
      - name: parcel_id
        data_tests: [unique]
      - name: event
        data_tests:
          - accepted_values: {arguments: {values: [sorted, loaded, delivered]}}
  - name: daily_loads
    columns:
      - name: city
        data_tests:
          - relationships: {arguments: {to: ref('cities'), field: city}}
