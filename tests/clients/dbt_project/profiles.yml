freight:
  target: local
  outputs:
    local:
      type: postgres
      host: 127.0.0.1
      port: "{{ env_var('PGPORT') | as_number }}"
      user: analyst
      password: ""
      dbname: plimsoll
      schema: analytics
      threads: 4
