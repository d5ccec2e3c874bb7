# Copy to ~/.config/zinnia/config.yaml. The certificate is read from ~/.config/zinnia/tls.
endpoints: [192.0.2.1:7480, 192.0.2.2:7480, 192.0.2.3:7480]
